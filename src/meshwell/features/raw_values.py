"""Makes the parsers of request bodies return the values as they were sent, for explanations."""

import math
from array import array
from collections.abc import Generator
from typing import Any

from meshwell.features.batch import PackedBatch
from meshwell.features.rules import DEFERRED_CODE, ColumnRule, Role
from meshwell.features.schema import RowSchema
from meshwell.features.spelling import DecimalMark
from meshwell.native import _encoder

ENTRY = array("Q", [DEFERRED_CODE]).tobytes()  # A native table of codes cannot be empty.


class _RecordingRule(ColumnRule):
    """A value's code is its index in `values`."""

    role = Role.LABEL

    def __init__(self, rule: ColumnRule) -> None:
        super().__init__(rule.name, rule.is_required)
        self.format, self.values = rule.format, list[object]()
        # No value is plain in this column, so the native encoder passes each to the rule.
        self.native_column = _encoder.compile_column(
            rule.name.encode(), self.role, (math.inf, -math.inf), True, b"", ENTRY, ENTRY
        )

    def parse_value(self, value: Any, decimal_mark: DecimalMark) -> Any:
        return value

    def compute_code(self, value: object) -> int:
        self.values.append(value)
        return len(self.values) - 1


class RecordingSchema(RowSchema):
    """After one body is encoded with it, `columns` has that body's values."""

    def __init__(self, schema: RowSchema) -> None:
        vars(self).update(vars(schema))
        self._recording_rules = list(map(_RecordingRule, schema.rules))
        self.rules = [*self._recording_rules]
        self.native_columns = tuple(rule.native_column for rule in self.rules)
        self.columns: dict[str, list[object]] = {}

    def pack_codes(
        self, codes: bytearray, row_count: int, *_: object
    ) -> Generator[None, None, PackedBatch]:
        yield from ()
        for rule, indexes in zip(self._recording_rules, self.view_codes(codes), strict=True):
            self.columns[rule.name] = [rule.values[x] for x in indexes[:row_count].tolist()]
        return PackedBatch(0, 0, b"", b"", b"", b"", b"")
