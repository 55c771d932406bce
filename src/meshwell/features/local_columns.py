"""A member's own columns, which are outside the alliance's specification and reach no peer."""

import math
from array import array
from collections.abc import Mapping

from meshwell.features.batch import CARD_COLUMN, ROW_COLUMNS
from meshwell.features.categories import CategoryRule
from meshwell.features.errors import FeatureSpecError
from meshwell.features.rules import ColumnRule, NumberRule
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
