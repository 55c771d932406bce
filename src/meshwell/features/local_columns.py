"""A member's own columns, which are outside the alliance's specification and reach no peer."""

import math
from array import array
from collections.abc import Mapping

from meshwell.features.batch import CARD_COLUMN, ROW_COLUMNS, PackedBatch
from meshwell.features.categories import CategoryRule
from meshwell.features.errors import FeatureSpecError
from meshwell.features.rules import MISSING_CODE, ColumnRule, NumberRule
from meshwell.features.spec import FeatureSpec, Field, require_distinct_names
from meshwell.features.transactions import IdRule

MAX_LOCAL_COLUMN_COUNT = 100
# The name of each column, and its type: "card", "number" or "category". The card is first.
LocalColumns = tuple[tuple[str, str], ...]


class CardRule(IdRule):
    """A card's id is spelled like a transaction's, but any row may lack it."""

    is_transaction_id = False


class ValueRule(NumberRule):
    """The high 32 bits of the code have the number as a float32, which is NaN if it is missing."""

    _native_role = "value"

    def compute_code(self, value: float | None) -> int:
        (bits,) = array("I", array("f", [math.nan if value is None else value]).tobytes())
        return bits << 32 | super().compute_code(value)


_MISSING_NUMBER_CODE = ValueRule(Field(("value",), edges=(0.0,)), False).compute_code(None)


def select_stated_codes(rows: PackedBatch) -> bytes:
    """Return the codes of the exact amount and of each local column in which a row has a value.

    Return no bytes if there is no such column. So a column that `rows` lack changes nothing.
    """
    if not (size := 8 * rows.row_count) or not (codes := rows.local_codes):
        return b""
    _, _, amounts, cards, *columns = (codes[i : i + size] for i in range(0, len(codes), size))
    missing = [
        (array("Q", [x]) * rows.row_count).tobytes() for x in (MISSING_CODE, _MISSING_NUMBER_CODE)
    ]
    stated = b"".join(column for column in columns if column not in missing)
    return amounts + cards + stated if stated or cards != bytes(size) else b""


def list_local_columns(column_types: Mapping[str, str]) -> LocalColumns:
    return (CARD_COLUMN, "card"), *sorted(column_types.items())


def find_amount_field(spec: FeatureSpec) -> Field | None:
    fields = [x for x in spec.fields if x.edges and "amount" in (x.format, x.name.lower())]
    return fields[0] if fields else None


def create_local_rules(spec: FeatureSpec, columns: LocalColumns) -> list[ColumnRule]:
    """Raises FeatureSpecError if a column already has a meaning."""
    used_names = {*spec.column_names, spec.label_column, *ROW_COLUMNS}
    require_distinct_names("local column", (*used_names, *(name for name, _ in columns)))
    if len(columns) > 1 + MAX_LOCAL_COLUMN_COUNT:
        raise FeatureSpecError(f"expected at most {MAX_LOCAL_COLUMN_COUNT} local columns")
    return [
        ValueRule(Field((name,), edges=(0.0,)), is_required=False)
        if column_type == "number"
        else (CardRule if column_type == "card" else CategoryRule)(name, is_required=False)
        for name, column_type in columns
    ]
