"""Converts rows to the inputs of an exported ONNX model. It imports nothing from Meshwell."""

import json
import math
import re

import numpy as np

MISSING_CODE = 2**63


def convert_number(value: float | str | None) -> float:
    """A missing number is NaN. The learner refuses the text "NaN", like infinity."""
    if value is None or not str(value).strip():
        return math.nan
    return math.inf if isinstance(value, str) and math.isnan(float(value)) else float(value)


def compute_code(value: int | str | None, is_entry_mode: bool, invalid_pattern: str) -> int:
    """Return the code of a category, as an unsigned 64-bit integer."""
    text = str("" if value is None else value).strip()
    text = "#value!" if re.fullmatch(invalid_pattern, text) else text
    text = " ".join(text.lower().split()).rstrip(". ")
    if not text:
        return MISSING_CODE
    if is_entry_mode and re.fullmatch("0[1-9][0-9]{1,2}", text):
        return int(text[:2])
    if text.isascii() and text.isdigit():
        return int(text) % 2**64
    code = 0xCBF29CE484222325  # FNV-1a
    for byte in text.encode():
        code = (code ^ byte) * 0x100000001B3 % 2**64
    return code ^ code >> 32


def create_inputs(session, rows: list[dict]) -> dict[str, np.ndarray]:
    """`session` is an `onnxruntime.InferenceSession`."""
    inputs = {}
    metadata = session.get_modelmeta().custom_metadata_map
    entry_modes, pattern = json.loads(metadata["entry_mode_columns"]), metadata["invalid_pattern"]
    for column in session.get_inputs():
        values = [row[column.name] for row in rows]
        if column.type == "tensor(double)":
            inputs[column.name] = np.array([convert_number(value) for value in values])
        else:
            codes = [compute_code(value, column.name in entry_modes, pattern) for value in values]
            inputs[column.name] = np.array(codes, "uint64").view("int64")
    return inputs
