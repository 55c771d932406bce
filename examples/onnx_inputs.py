"""Converts rows to the inputs of an exported ONNX model. It imports nothing from Meshwell."""

import json
import re

import numpy as np

MISSING_CODE = 2**63


def compute_code(value: int | str | None, is_entry_mode: bool) -> int:
    """Return the code of a category, as an unsigned 64-bit integer."""
    text = " ".join(str("" if value is None else value).lower().split()).rstrip(". ")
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
    entry_modes = json.loads(session.get_modelmeta().custom_metadata_map["entry_mode_columns"])
    for column in session.get_inputs():
        values = [row[column.name] for row in rows]
        if column.type == "tensor(double)":
            inputs[column.name] = np.array(values, float)  # None becomes NaN.
        else:
            codes = [compute_code(value, column.name in entry_modes) for value in values]
            inputs[column.name] = np.array(codes, "uint64").view("int64")
    return inputs
