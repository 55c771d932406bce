"""How the values of one column become 64-bit codes. No rule looks at another row.

The native encoder converts plain spellings itself and passes every other value to these rules,
which define the result for both.
"""

import enum
import math
import re
import sys
from abc import ABC, abstractmethod
from array import array
from bisect import bisect_right
from collections.abc import Collection, Mapping
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.features import spelling
from meshwell.features.columns import ColumnValues
from meshwell.features.spec import Field, FieldFormat
from meshwell.features.spelling import CanonicalValue, DecimalMark
from meshwell.native import _encoder

CODE_MASK = 2**64 - 1
MISSING_CODE = 2**63
DEFERRED_CODE = MISSING_CODE + 1  # Makes the native encoder call the rule.
FIRST_DECLARED_CODE = MISSING_CODE + 2  # Its successors follow a field's modulus, in order.
NATIVE_DECIMAL_MARKS = {
    DecimalMark.POINT: ord("."),
    DecimalMark.ASSUMED_POINT: ord("."),
    DecimalMark.COMMA: ord(","),
    DecimalMark.UNKNOWN: -1,
}
ZERO_PADDED_PATTERN = re.compile(r"[^0-9.,]*0+[1-9][0-9]*[^0-9.,]*")

Codes = NDArray[np.uint64]


class Role(enum.StrEnum):
    CATEGORY = "category"
    NUMBER = "number"
    LABEL = "label"
    ID = "id"
    TIME = "time"


class ColumnRule(ABC):
    """The valid values of a column. Its methods raise ValueError with the reason for a refusal."""

    role: Role
    format: FieldFormat | None = None
    _native_role: str | None = None  # if it differs from `role`
    # Numbers in this range are valid and canonical.
    _plain_range = (-sys.float_info.max, sys.float_info.max)
    # Whether text is valid only if the rule knows it.
    is_closed = True
    _listed_codes: Mapping[CanonicalValue, int] = {}

    def __init__(self, name: str, is_required: bool) -> None:
        self.name = name
        self.is_required = is_required

    @abstractmethod
    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        """Return the canonical value, which is equal for all spellings of `value`."""

    @abstractmethod
    def compute_code(self, value: Any) -> int:
        """Return the code of a canonical value."""

    @property
    def listed_values(self) -> Collection[CanonicalValue]:
        return self._listed_codes.keys()

    def list_spellings(self) -> dict[int, CanonicalValue]:
        """Return the first value that the rule lists for each code."""
        return {code: value for value, code in reversed(list(self._listed_codes.items()))}

    def _check_missing_value(self) -> None:
        if self.is_required:
            raise ValueError("a value is required in rows of this kind")

    def convert_plain_values(self, values: ColumnValues, decimal_mark: int = ord(".")) -> Codes:
        """Return the code of each plainly spelled value, and DEFERRED_CODE for the others."""
        codes = np.empty(len(values), np.uint64)
        _encoder.convert_columns(
            (self.native_column,), codes, lambda *_: DEFERRED_CODE, (values,), decimal_mark
        )
        return codes

    @cached_property
    def native_column(self) -> object:
        """The plain values for the native encoder, with each special word's result precomputed."""
        table = {
            _encoder.compute_text_code(value) if isinstance(value, str) else value & CODE_MASK: code
            for value, code in self._listed_codes.items()
            if isinstance(value, str | int)
        }
        for word in spelling.RESERVED_WORDS:
            table[_encoder.compute_text_code(word)] = self._compute_table_code(word)
        keys = sorted(table)
        return _encoder.compile_column(
            self.name.encode(),
            self._native_role or self.role,
            self._plain_range,
            self.is_closed,
            array("d", self.edges if isinstance(self, NumberRule) else ()).tobytes(),
            array("Q", keys).tobytes(),
            array("Q", [table[key] for key in keys]).tobytes(),
        )

    def _compute_table_code(self, word: str) -> int:
        """The table ignores letter case, so it defers a word whose code depends on case."""
        try:
            value = self.parse_value(word, DecimalMark.UNKNOWN)
        except ValueError:
            return DEFERRED_CODE
        is_case_sensitive = word in spelling.NON_FINITE_WORDS or (self.role is Role.ID and value)
        return DEFERRED_CODE if is_case_sensitive else self.compute_code(value)


class NumberRule(ColumnRule):
    """The code is the bucket. Those after the last are for a missing value and for a refund."""

    role = Role.NUMBER

    def __init__(self, field: Field, is_required: bool) -> None:
        super().__init__(field.name, is_required)
        self.edges, self.format = field.edges, field.format
        self.valid_range = low, high = field.range or self._plain_range
        self._plain_range = (max(low, 0 if self.format else -math.inf), high)

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> float | None:
        number = spelling.normalize_number(value, decimal_mark)
        if self.format and isinstance(value, str) and ZERO_PADDED_PATTERN.fullmatch(value):
            raise ValueError(
                "a zero-padded amount without a decimal mark may have implied decimals; write the "
                f"mark, or read a file with --implied-decimals {self.name}=2"
            )
        low, high = self.valid_range
        if number is not None and not low <= number <= high:
            raise ValueError(
                f"outside the declared range, {low:g} to {high:g}; "
                "leave a missing value empty or null"
            )
        return number

    def compute_code(self, value: float | None) -> int:
        if value is None:
            return len(self.edges) + 1
        if value < 0 and self.format == "amount":
            return len(self.edges) + 2
        return bisect_right(self.edges, value)


class LabelRule(ColumnRule):
    """A flag whose code is 0 or 1. A missing value, if `valid_values` has None, has the code 0."""

    role = Role.LABEL
    _plain_range = (math.inf, -math.inf)

    def __init__(self, name: str, valid_values: Collection[int | None], reason: str) -> None:
        super().__init__(name, is_required=None not in valid_values)
        self._valid_values, self._reason = valid_values, reason
        if flags := [flag for flag in valid_values if flag is not None]:
            self._plain_range = (min(flags), max(flags))

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> int | None:
        flag = spelling.normalize_category(value, decimal_mark)
        if isinstance(flag, str):
            flag = spelling.LABEL_WORDS.get(flag, flag)
        if flag not in self._valid_values:
            raise ValueError(self._reason)
        return None if flag is None else int(flag)

    def compute_code(self, value: int | None) -> int:
        return value or 0
