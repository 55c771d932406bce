"""The rules of categorical columns."""

import datetime
import functools
import math
import re
import struct

from meshwell.features import spelling
from meshwell.features.rules import CODE_MASK, FIRST_DECLARED_CODE, MISSING_CODE, ColumnRule, Role
from meshwell.features.spelling import CanonicalValue, DecimalMark
from meshwell.features.standard_codes import read_countries
from meshwell.native import _encoder

# The first countries of countries.tsv have a parameter each, and all other numbers share the rest.
MAJOR_COUNTRY_COUNT = 64
COUNTRY_PARAMETER_COUNT = 126
# Beside declared codes, the native encoder converts only these other integers without a callback.
PLAIN_UNDECLARED_INTEGERS = range(1_000)
_PADDED_ENTRY_MODES: dict[CanonicalValue, int] = {
    f"0{number}": int(str(number)[0]) for number in range(1, 1_000)
}

DAMAGED_CELL_PATTERN = re.compile(r"#{3,}|#(spill|calc)!|[0-9][.,][0-9]{1,9}e\+?[1-9][0-9]")
# With a decimal comma this would be no integer, so it has only one valid reading.
_GROUPED_CODE_PATTERN = re.compile(r" *[0-9]{1,3},(?!000)[0-9]{3} *")
_TIME_OF_DAY_PATTERN = re.compile(
    r"(?:[0-9]{1,4}[-/.]\w{1,3}[-/.][0-9]{1,4}(?:t|,? )(?=[0-9]+:))?"
    r"(?P<hour>[0-9]{1,2})(?::[0-5][0-9](?::[0-6][0-9](?:[.,][0-9]+)?)?)?"
    r" ?(?:(?P<half>[ap])\.?m)? ?(?:z|utc|(?<=[:.][0-9]{2})[0-9]* ?[-+][0-9]{2}(?::?[0-9]{2})?)?"
)


class Version1CategoryRule(ColumnRule):
    """Any number or text. An integer is its own code, and other values are hashed."""

    role = Role.CATEGORY
    is_closed = False

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        return spelling.normalize_category(value, decimal_mark)

    def compute_code(self, value: CanonicalValue) -> int:
        if value is None:
            return MISSING_CODE
        if value in self._listed_codes:
            return self._listed_codes[value]
        if isinstance(value, str):
            return _encoder.compute_text_code(value)
        if value == int(value):
            return int(value) & CODE_MASK
        code = int.from_bytes(struct.pack(">d", value)) * 0x9E3779B97F4A7C15 & CODE_MASK
        return code ^ code >> 32


class CategoryRule(Version1CategoryRule):
    """Version 2 knows more markers for a missing value, and more damage by spreadsheets."""

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        category = super().parse_value(value, decimal_mark)
        if isinstance(value, str) and DAMAGED_CELL_PATTERN.fullmatch(value.strip().lower()):
            raise ValueError("a spreadsheet has damaged this value; export the column as text")
        if isinstance(category, float) and abs(category) >= 2**53:
            raise ValueError("a float has rounded this identifier; send it as text or an integer")
        if not isinstance(category, str) or category in self._listed_codes:
            return category
        if category.startswith("'"):
            return self.parse_value(category.lstrip("' "), decimal_mark)
        return None if category in spelling.MISSING_WORDS else category

    def declare_codes(self, indexes: dict[CanonicalValue, int]) -> None:
        """Reserve a parameter for each index. Call it before the first conversion."""
        new_codes = {self.compute_code(x): FIRST_DECLARED_CODE + i for x, i in indexes.items()}
        low, high = self._plain_range
        integers = (number for number in PLAIN_UNDECLARED_INTEGERS if low <= number <= high)
        codes = {x: self.compute_code(x) for x in (*indexes, *self._listed_codes, *integers)}
        self._listed_codes = {value: new_codes.get(code, code) for value, code in codes.items()}
        self._plain_range = (math.inf, -math.inf)


class EntryModeRule(CategoryRule):
    """A point-of-service entry mode. In text with a leading zero, two digits are the mode."""

    format = "entry_mode"
    _native_role = "padded"
    _listed_codes = _PADDED_ENTRY_MODES

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        text = spelling.normalize_scalar(value)
        return _PADDED_ENTRY_MODES.get(text) or super().parse_value(value, decimal_mark)


class IntegerRule(CategoryRule):
    """Integer codes in a range."""

    is_closed = True

    def __init__(self, name: str, is_required: bool, code_range: tuple[float, float]) -> None:
        super().__init__(name, is_required)
        self._plain_range = self.valid_range = code_range

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> int | None:
        is_grouped = isinstance(value, str) and _GROUPED_CODE_PATTERN.fullmatch(value)
        if is_grouped and decimal_mark is not DecimalMark.COMMA:
            decimal_mark = DecimalMark.POINT
        code, (low, high) = super().parse_value(value, decimal_mark), self.valid_range
        if code is None:
            return None
        if isinstance(code, str) or code != int(code) or not low <= code <= high:
            raise ValueError(
                f"expected an integer in the declared range, {low:g} to {high:g}; "
                "leave a missing value empty or null"
            )
        return int(code)


class HourRule(IntegerRule):
    """The hour of the day. A time or timestamp gives its hour as written, whatever its zone."""

    format = "hour"

    def __init__(self, name: str, is_required: bool) -> None:
        super().__init__(name, is_required, (0, 23))

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> int | None:
        if isinstance(value, datetime.datetime | datetime.time):
            value = value.isoformat()
        text = spelling.normalize_scalar(value)
        if isinstance(text, str) and (match := _TIME_OF_DAY_PATTERN.fullmatch(text)):
            value = hour = int(match["hour"])
            if match["half"]:
                value = hour % 12 + 12 * (match["half"] == "p") if 1 <= hour <= 12 else text
        try:
            return super().parse_value(value, decimal_mark)
        except ValueError:
            raise ValueError(
                "expected a whole hour from 0 to 23, a time such as 09:15 or 9 AM, or a timestamp; "
                "format a spreadsheet's fraction of a day as a time"
            ) from None


class CodeListRule(CategoryRule):
    """The values in a table from canonical value to code."""

    is_closed = True
    _plain_range = (math.inf, -math.inf)
    _expectation = "one of the codes that the feature specification declares"

    def __init__(self, name: str, is_required: bool, codes: dict[CanonicalValue, int]) -> None:
        super().__init__(name, is_required)
        self._listed_codes = codes

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        category = super().parse_value(value, decimal_mark)
        if category is not None and category not in self._listed_codes:
            raise ValueError(f"expected {self._expectation}; leave a missing value empty or null")
        return category


class CountryRule(CodeListRule):
    """A country of ISO 3166-1. Unassigned numbers are valid, so that new countries can be sent."""

    format = "country"
    _expectation = "an ISO 3166 country code, such as US, USA or 840"

    def __init__(self, name: str, is_required: bool) -> None:
        super().__init__(name, is_required, _load_country_codes())

    def parse_value(self, value: object, decimal_mark: DecimalMark) -> CanonicalValue:
        text = str(spelling.normalize_scalar(value)).lstrip("' ")
        if isinstance(value, bool) or text in ("yes", "true", "false"):
            raise ValueError(f"expected {self._expectation}")
        # Elsewhere "no" is the boolean 0. Here it is Norway.
        return text if text == "no" else super().parse_value(value, decimal_mark)


@functools.cache
def _load_country_codes() -> dict[CanonicalValue, int]:
    """The table is part of version 2, so it cannot come from a library that members update."""
    codes: dict[CanonicalValue, int] = {}
    for number in range(1_000):
        cycle, index = divmod(number, COUNTRY_PARAMETER_COUNT - MAJOR_COUNTRY_COUNT)
        codes[number] = cycle * COUNTRY_PARAMETER_COUNT + MAJOR_COUNTRY_COUNT + index
    for index, (number, names) in enumerate(read_countries()):
        if index < MAJOR_COUNTRY_COUNT:
            codes[number] = index
        codes.update(dict.fromkeys(map(spelling.normalize_text, names), codes[number]))
    return codes
