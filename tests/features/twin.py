"""The plain twin of `_encode.c`. Every value goes through the spelling rules."""

import struct
from bisect import bisect_right

from meshwell.features.spelling import DecimalMark, normalize_category, normalize_number

MASK = 2**64 - 1
MULTIPLIER = 0x9E3779B97F4A7C15
MISSING_CODE = 2**63


def compute_code(value, edges, decimal_mark):
    if edges:
        number = normalize_number(value, decimal_mark)
        return len(edges) + 1 if number is None else bisect_right(edges, number)
    category = normalize_category(value, decimal_mark)
    if category is None:
        return MISSING_CODE
    if isinstance(category, str):
        code = 0xCBF29CE484222325
        for byte in category.encode():
            code = (code ^ byte) * 0x100000001B3 & MASK
    elif category == int(category):
        return int(category) & MASK
    else:
        code = int.from_bytes(struct.pack("<d", category), "little") * MULTIPLIER & MASK
    return code ^ code >> 32


def encode_row(spec, row, decimal_mark=DecimalMark.ASSUMED_POINT):
    indexes, offset = [0], 1
    for field in spec.fields:
        size = field.parameter_count
        codes = [
            compute_code(row.get(name), spec.bucket_edges.get(name), decimal_mark)
            for name in field.columns
        ]
        if len(codes) > 1 or (size > 1_000 and not field.edges):
            code = 0
            for column_code in codes:
                code = (((code + column_code) * MULTIPLIER & MASK) >> 24) * 1_009
        elif codes[0] == MISSING_CODE:
            code = size - 1
        else:
            code = codes[0] % (size - field.has_missing_parameter)
        indexes.append(offset + code % size)
        offset += size
    return indexes
