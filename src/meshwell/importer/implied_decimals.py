"""Integers whose last digits are a fraction, such as amounts in cents."""

import re
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.features import DecimalMark
from meshwell.features.spelling import normalize_number, normalize_text

_PLAIN_INTEGER_PATTERN = r"^\s*([-+]?)0*(\d+)([-+]?)\s*$"


def imply_decimals(
    cells: pa.Array, digit_count: int, decimal_mark: DecimalMark
) -> tuple[pa.Array, dict[int, ValueError]]:
    """Give each integer an exponent that makes its last `digit_count` digits the fraction."""
    texts = pc.replace_substring_regex(cells, _PLAIN_INTEGER_PATTERN, rf"\1\3\2e-{digit_count}")
    is_formatted = pc.invert(pc.match_substring_regex(cells, _PLAIN_INTEGER_PATTERN))
    scaled_texts, errors = cells.filter(is_formatted).to_pylist(), {}
    for index, row in enumerate(np.flatnonzero(is_formatted).tolist()):
        try:
            text = scaled_texts[index]
            scaled_texts[index] = _scale_formatted_number(text, digit_count, decimal_mark)
        except ValueError as error:
            errors[row] = error
    return pc.replace_with_mask(texts, is_formatted, pa.array(scaled_texts, pa.string())), errors


@lru_cache(maxsize=2**16)
def _scale_formatted_number(text: str, digit_count: int, decimal_mark: DecimalMark) -> str:
    number = normalize_number(text, decimal_mark)
    if not (number and digit_count and number.is_integer()):
        return text
    marks = {DecimalMark.COMMA: ",", DecimalMark.UNKNOWN: ".,"}.get(decimal_mark, ".")
    if re.search(rf"[{marks}]0+\D*$", normalize_text(text)):
        raise ValueError(
            "a whole number with a decimal mark is ambiguous under --implied-decimals; write it in "
            "minor units, without the mark"
        )
    return f"{number:.0f}e-{digit_count}"
