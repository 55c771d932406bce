"""The plain twin of `native/_encoder.c`. Every value goes through its column's rule."""

from meshwell.features import DecimalMark, Role, create_column_rules

MASK = 2**64 - 1
MULTIPLIER = 0x9E3779B97F4A7C15
MISSING_CODE = 2**63


def compute_fnv(text):
    code = 0xCBF29CE484222325
    for byte in text:
        code = (code ^ byte) * 0x100000001B3 & MASK
    return code


def compute_id_hash(canonical_id):
    text = canonical_id.encode()
    if len(text) == 36 and text[8:24:5] == b"----":
        text = text.replace(b"-", b"")
    if text.isdigit() and int(text) < 2**63:
        code = int(text)
    else:
        code = compute_fnv(text.lower() if text.isupper() else text)
    return mix_code(code)


def mix_code(code):
    code = code + MULTIPLIER & MASK
    code = (code ^ code >> 30) * 0xBF58476D1CE4E5B9 & MASK
    code = (code ^ code >> 27) * 0x94D049BB133111EB & MASK
    return code ^ code >> 31 or 1


def compute_code(rule, value, decimal_mark):
    value = rule.parse_value(value, decimal_mark)
    if isinstance(value, str) and rule.role is Role.ID:
        return compute_id_hash(value)
    if isinstance(value, str) and not rule.is_closed and value not in rule._listed_codes:
        code = compute_fnv(value.encode())
        return code ^ code >> 32
    return rule.compute_code(value)


def compute_codes(spec, row, decimal_mark, kind=None):
    rules = create_column_rules(spec, kind)
    return {name: compute_code(rule, row.get(name), decimal_mark) for name, rule in rules.items()}


def map_codes(spec, codes):
    indexes, offset = [0], 1
    for field in spec.fields:
        size = field.parameter_count
        if field.is_hashed:
            code = 0
            for name in field.columns:
                code = (((code + codes[name]) * MULTIPLIER & MASK) >> 24) * 1_009
        elif codes[field.name] == MISSING_CODE:
            code = size - 1
        elif field.codes and field.size:
            other_count, index = size - 1 - len(field.codes), codes[field.name] - MISSING_CODE - 2
            is_declared = 0 <= index < len(field.codes)
            code = other_count + index if is_declared else codes[field.name] % other_count
        else:
            code = codes[field.name] % (size - field.has_missing_parameter)
        indexes.append(offset + code % size)
        offset += size
    return indexes


def encode_row(spec, row):
    return map_codes(spec, compute_codes(spec, row, DecimalMark.ASSUMED_POINT))
