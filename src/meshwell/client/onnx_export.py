"""A model as an ONNX graph. docs/reference/other-languages.md defines its inputs."""

import contextlib
import json
import math
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from google.protobuf.message import DecodeError
from onnx import TensorProto, helper, numpy_helper

from meshwell.client.messages import Snapshot
from meshwell.client.scorer import LOCAL_MODEL_FORMAT, SNAPSHOT_FORMAT, guard_replacement
from meshwell.config.files import PUBLIC_MODE, SECRET_MODE, write_file
from meshwell.features import DecimalMark, FeatureSpec, create_column_rules
from meshwell.features.categories import DAMAGED_CELL_PATTERN, IntegerRule
from meshwell.features.rules import FIRST_DECLARED_CODE, MISSING_CODE, ColumnRule, NumberRule
from meshwell.features.schema import index_refinement, map_earlier_codes
from meshwell.features.scores import MAX_LOGIT, ScoringModel
from meshwell.features.spec import HASH_STRIDE, Field
from meshwell.features.spelling import NON_FINITE_SPELLINGS, RESERVED_WORDS, SPREADSHEET_ERRORS
from meshwell.native import _encoder

HASH_MULTIPLIER, HASH_SHIFT = 0x9E3779B97F4A7C15, 24
# The text that each version of the features refuses, and that its code cannot reveal.
INVALID_PATTERNS = (
    "|".join([*sorted(NON_FINITE_SPELLINGS), r"[1-9]\.[0-9]{1,9}[eE]\+?[1-9][0-9]"]),
    f"(?i:{DAMAGED_CELL_PATTERN.pattern})",
)
OPERATOR_SETS = {"": 17, "ai.onnx.ml": 3}


def save_onnx_model(snapshot: Snapshot, spec: FeatureSpec, path: Path, is_local: bool) -> None:
    """Replace `path` under the rules of `save_snapshot`."""
    model = ScoringModel(snapshot.feature_spec_hash, snapshot.parameters)
    document = _Graph().create_model(spec, model)
    metadata = {
        "format": LOCAL_MODEL_FORMAT if is_local else SNAPSHOT_FORMAT,
        "invalid_pattern": "|".join(INVALID_PATTERNS[: spec.version]),
        "model_id": model.id,
        "omits_local_features": str(snapshot.omits_local_features).lower(),
        "entry_mode_columns": json.dumps([x.name for x in spec.fields if x.format == "entry_mode"]),
    }
    with guard_replacement(snapshot, spec, path, is_local, _read_metadata) as round_number:
        helper.set_model_props(document, metadata | {"round": str(round_number)})
        write_file(path, document.SerializeToString(), SECRET_MODE if is_local else PUBLIC_MODE)


def _read_metadata(content: bytes) -> dict[str, str]:
    with contextlib.suppress(DecodeError):
        return {item.key: item.value for item in onnx.load_from_string(content).metadata_props}
    return {}


def _convert_to_signed(code: int) -> int:
    return (code + 2**63) % 2**64 - 2**63


class _Graph:
    """Values are names of tensors. Codes are int64, because runtimes lack operators for uint64."""

    def __init__(self) -> None:
        self._nodes: list[onnx.NodeProto] = []

    def create_model(self, spec: FeatureSpec, model: ScoringModel) -> onnx.ModelProto:
        rules, inputs, codes = create_column_rules(spec, None), [], {}
        is_valid = self._add_constant(np.array(True))
        for name in spec.column_names:
            if isinstance(rule := rules[name], NumberRule):
                input_type, (code, is_column_valid) = TensorProto.DOUBLE, self._add_number(rule)
            else:
                input_type, (code, is_column_valid) = TensorProto.INT64, self._add_category(rule)
            inputs.append(helper.make_tensor_value_info(name, input_type, ["row"]))
            codes[name], is_valid = code, self._add_node("And", is_valid, is_column_valid)
        bias, *weights = np.split(model.parameters.astype(float), np.cumsum(spec.field_sizes)[:-1])
        logit = self._add_constant(bias)
        for field, field_weights in zip(spec.fields, weights, strict=True):
            term = self._add_node("Gather", field_weights, self._add_index(spec, field, codes))
            logit = self._add_node("Add", logit, term)
        logit = self._add_node("Min", self._add_node("Max", logit, -MAX_LOGIT), MAX_LOGIT)
        # The Sigmoid operator of onnxruntime is not accurate for small probabilities.
        odds = self._add_node("Exp", logit)
        probability = self._add_node("Div", odds, self._add_node("Add", odds, 1.0))
        self._add_node("Where", is_valid, probability, math.nan)
        self._nodes[-1].output[0] = output_name = "fraud/probability"
        output = helper.make_tensor_value_info(output_name, TensorProto.DOUBLE, ["row"])
        return helper.make_model_gen_version(
            helper.make_graph(self._nodes, "meshwell", inputs, [output]),
            opset_imports=[helper.make_opsetid(*item) for item in OPERATOR_SETS.items()],
        )

    def _add_number(self, rule: NumberRule) -> tuple[str, str]:
        """Return the column's code, and whether its value is valid."""
        column = self._add_node("Unsqueeze", rule.name, np.array([1]))
        is_reached = self._add_node("GreaterOrEqual", column, np.array(rule.edges, float))
        counts = self._add_node("Cast", is_reached, to=TensorProto.INT64)
        code = self._add_node("ReduceSum", counts, np.array([1]), keepdims=0)
        if rule.format == "amount":
            is_refund = self._add_node("Less", rule.name, 0.0)
            code = self._add_node("Where", is_refund, rule.compute_code(-1), code)
        is_missing = self._add_node("Not", self._add_node("Equal", rule.name, rule.name))
        is_valid = self._add_range_check(rule.name, *map(float, rule.valid_range))
        code = self._add_node("Where", is_missing, rule.compute_code(None), code)
        return code, self._add_node("Or", is_missing, is_valid)

    def _add_category(self, rule: ColumnRule) -> tuple[str, str]:
        table = {MISSING_CODE: MISSING_CODE}
        refused = dict.fromkeys(map(_encoder.compute_text_code, sorted(SPREADSHEET_ERRORS)), 1)
        for value in (*rule.listed_values, *sorted(RESERVED_WORDS)):
            key = _encoder.compute_text_code(value) if isinstance(value, str) else value
            if isinstance(key, int):
                with contextlib.suppress(ValueError):
                    table[key] = rule.compute_code(rule.parse_value(value, DecimalMark.POINT))
        code = self._add_lookup(rule.name, table, -1)
        is_listed = self._add_node("Not", self._add_node("Equal", code, -1))
        if isinstance(rule, IntegerRule):
            low, high = rule.valid_range
            is_in_range = self._add_range_check(rule.name, math.ceil(low), math.floor(high))
        else:
            is_in_range = self._add_constant(np.array(not rule.is_closed))
        is_valid = self._add_node("Or", is_listed, is_in_range)
        is_intact = self._add_node("Equal", self._add_lookup(rule.name, refused, 0), 0)
        is_valid = self._add_node("And", is_valid, is_intact)
        return self._add_node("Where", is_listed, code, rule.name), is_valid

    def _add_lookup(self, value: str, table: dict[int, int], default: int) -> str:
        keys, codes = (list(map(_convert_to_signed, items)) for items in (table, table.values()))
        options = {"domain": "ai.onnx.ml", "keys_int64s": keys, "default_int64": default}
        return self._add_node("LabelEncoder", value, values_int64s=codes, **options)

    def _add_index(self, spec: FeatureSpec, field: Field, codes: dict[str, str]) -> str:
        if field.refinement:
            return self._add_lookup(codes[field.columns[0]], index_refinement(spec, field), 0)
        size, codes = field.parameter_count, dict(codes)
        for name in field.columns:
            for new, old in map_earlier_codes(spec, name).items():
                codes[name] = self._add_node(
                    "Where", self._add_node("Equal", codes[name], new), old, codes[name]
                )
        if field.is_hashed:
            code = self._add_constant(np.array(0))
            for name in field.columns:
                product = self._add_node(
                    "Mul", self._add_node("Add", code, codes[name]), HASH_MULTIPLIER
                )
                shifted = self._add_unsigned("BitShift", product, HASH_SHIFT, direction="RIGHT")
                code = self._add_node("Mul", shifted, HASH_STRIDE)
            return self._add_unsigned("Mod", code, size)
        code = codes[field.name]
        index = self._add_unsigned("Mod", code, field.modulus)
        if field.codes and field.size:
            rank = self._add_node("Sub", code, FIRST_DECLARED_CODE)
            is_declared = self._add_range_check(rank, 0, len(field.codes) - 1)
            index = self._add_node(
                "Where", is_declared, self._add_node("Add", rank, field.modulus), index
            )
        return self._add_node("Where", self._add_node("Equal", code, MISSING_CODE), size - 1, index)

    def _add_range_check(self, value: str, low: float, high: float) -> str:
        is_outside = self._add_node(
            "Or", self._add_node("Less", value, low), self._add_node("Greater", value, high)
        )
        return self._add_node("Not", is_outside)

    def _add_unsigned(self, operator: str, value: str, operand: int, **attributes: Any) -> str:
        value = self._add_node("Cast", value, to=TensorProto.UINT64)
        result = self._add_node(operator, value, np.array(operand, np.uint64), **attributes)
        return self._add_node("Cast", result, to=TensorProto.INT64)

    def _add_constant(self, value: Any) -> str:
        array = np.asarray(_convert_to_signed(value) if isinstance(value, int) else value)
        return self._add_node("Constant", value=numpy_helper.from_array(array))

    def _add_node(self, operator: str, *inputs: object, **attributes: Any) -> str:
        names = [item if isinstance(item, str) else self._add_constant(item) for item in inputs]
        output_name = f'"{len(self._nodes)}'  # No column name has a quotation mark.
        self._nodes.append(helper.make_node(operator, names, [output_name], **attributes))
        return output_name
