"""Finds different values that share a parameter of a small field, and so get one score."""

import functools
from collections.abc import Iterator, Sequence
from itertools import accumulate, chain

import numpy as np

from meshwell.features.errors import format_value
from meshwell.features.rules import DEFERRED_CODE, MISSING_CODE, Codes
from meshwell.features.schema import create_column_rules, index_refinement
from meshwell.features.spec import DEFAULT_FEATURES, FeatureSpec
from meshwell.features.spelling import CanonicalValue
from meshwell.native._encoder import compute_text_code

MAX_SHOWN_PAIR_COUNT = 3
MAX_SHOWN_INTEGER = 9_999  # A longer number could be a cardholder's, after a wrong mapping.


class CollisionTracker:
    """`table` has, per parameter, its first code and its latest other one. The encoder fills it.

    Each is XORed with DEFERRED_CODE, which no value has, so that 0 means none.
    """

    def __init__(self, spec: FeatureSpec) -> None:
        self.table = np.zeros((spec.parameter_count, 2), np.uint64)
        self._rules = create_column_rules(spec, None)
        self._small_fields = {
            field.name: self.table[start : start + field.parameter_count]
            for field, start in zip(spec.fields, accumulate(spec.field_sizes), strict=False)
            if field.is_small
        }
        self._refinements = [
            (x.columns[0], index_refinement(spec, x).get) for x in spec.fields if x.refinement
        ]
        self._spellings: dict[str, dict[int, CanonicalValue]] = {x: {} for x in self._small_fields}

    def add_spellings(self, name: str, codes: Codes, cells: Sequence[object]) -> None:
        """Name the values in `table` by the `cells` that had `codes`, for the owner of those."""
        if (spellings := self._spellings.get(name)) is not None:
            recorded_codes = self._small_fields[name].ravel() ^ np.uint64(DEFERRED_CODE)
            for code in set(recorded_codes.tolist()).difference(spellings, [DEFERRED_CODE]):
                for index in np.flatnonzero(codes == code)[:1].tolist():
                    spellings[code] = str(cells[index])

    def describe_collisions(self) -> Iterator[str]:
        """Yield one message per field."""
        for name, table in self._small_fields.items():
            pairs = (table[table[:, 1] != 0] ^ np.uint64(DEFERRED_CODE)).tolist()
            for get_index in (get for column, get in self._refinements if column == name):
                pairs = [pair for pair in pairs if get_index(pair[0]) == get_index(pair[1])]
            if pairs:
                spellings = _list_public_spellings() | self._rules[name].list_spellings()
                spellings |= self._spellings[name]
                names = ([_format_code(code, spellings) for code in pair] for pair in pairs)
                named = [" and ".join(filter(None, pair)) for pair in names if all(pair)]
                parts = named[:MAX_SHOWN_PAIR_COUNT]
                if count := len(pairs) - len(parts):
                    noun = f"{'more ' * bool(parts)}pair{'s' * (count > 1)}"
                    hint = ", which `meshwell data check` can name" * (len(named) < len(pairs))
                    parts.append(f"{count} {noun}{hint}")
                examples = "; ".join(parts)
                yield (
                    f"in column {name!r}, different values share a parameter, and so a score: "
                    f"{examples}. The feature specification needs `codes` for them, or the members "
                    "must agree on other values"
                )


@functools.cache
def _list_public_spellings() -> dict[int, CanonicalValue]:
    """Return the standard codes by their hash. A learner keeps no text of any row."""
    values = chain.from_iterable(field.index_codes() for field in DEFAULT_FEATURES.fields)
    return {compute_text_code(value): value for value in values if isinstance(value, str)}


def _format_code(code: int, spellings: dict[int, CanonicalValue]) -> str | None:
    if code == MISSING_CODE:
        return "a missing value"
    if code in spellings or code <= MAX_SHOWN_INTEGER:
        return format_value(spellings.get(code, code))
    return None
