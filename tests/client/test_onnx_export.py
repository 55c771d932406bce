"""onnxruntime, with the documented conversion of inputs, scores as the learner's encoder does."""

import math

import numpy as np
import onnx
import onnxruntime
import pytest

from examples.onnx_inputs import create_inputs
from meshwell.client import Client, Snapshot
from meshwell.client.onnx_export import save_onnx_model
from meshwell.client.scorer import OlderSnapshotError, save_snapshot
from meshwell.config import ConfigError, load_member_config
from meshwell.features import (
    BENCHMARK_FEATURES,
    DEFAULT_FEATURES,
    FeatureSpec,
    Field,
    InvalidInputError,
    RowEncoder,
)
from meshwell.features.scores import ScoringModel
from tests.cli.members import run_meshwell
from tests.node.support import generate_rows, run_cluster

SPECS = {
    "default": DEFAULT_FEATURES,
    "benchmark": BENCHMARK_FEATURES,
    "version 1": FeatureSpec(
        "label", (Field(("a",), 7), Field(("b",), 3, (1.0, 2.0)), Field(("a", "b", "c"), 500))
    ),
    "closed": FeatureSpec(
        "label",
        (
            Field(("probability",), codes=(("chip", "05"), "online", 81, "none", "yes")),
            Field(("0",), 2_000),
            Field(("rank",), 9, range=(1.5, 7.5), has_missing_parameter=True),
            Field(("probability", "0"), 77),
        ),
        version=2,
    ),
    "refined": FeatureSpec(
        "label",
        (
            Field(("closed",), codes=("chip", 81)),
            Field(("open",), 5),
            Field(("closed", "open"), 77),
            Field(("closed",), 4, codes=(("online", 90), "yes"), refinement=1),
            Field(("closed",), 3, codes=("unknown",), refinement=2),
            Field(("open",), 5, codes=("match", ("M", 7), 10**17), refinement=1),
        ),
        version=2,
    ),
}
CATEGORIES = [
    *(None, "", "unknown", "N/A", "none", "true", "No", " Chip ", "online", "Acme  Inc."),
    *("05", "010", "051", "0510", 90, "090", "US", "usa", 840, "United States", "match", "M"),
    *(0, 1, 2, 7, 8, 23, 24, 81, 999, 1_000, 3_058, 5_411, 9_999, 10_000, 10**17, "9" * 19),
    *("müller", "m-1001", "a1b2", "NAN", "NaN", "inf", "-Infinity", "#REF!", "#div/0!", "#Spill!"),
    *("####", "1.23457E+14", "00", "001", "0010"),
]
NUMBERS = [None, 0, -0.0, -5, 1e9, 2e9, math.inf, -math.inf, 1.772, 1.7719999, 2.0, 0.5, 3000]
NUMBERS += ["", " ", "3.5", "NaN", "inf"]


def create_snapshot(spec, round_number=5, scale=0.5):
    parameters = np.random.default_rng(0).normal(0, scale, spec.parameter_count)
    return Snapshot(round_number, parameters.astype(np.float32).astype(float), spec.compute_hash())


@pytest.mark.parametrize("scale", [0.5, 20])
@pytest.mark.parametrize("name", SPECS)
def test_each_value_gets_the_learner_s_score_or_nan_if_it_is_refused(tmp_path, name, scale):
    spec, path, random = SPECS[name], tmp_path / "model.onnx", np.random.default_rng(1)
    save_onnx_model(snapshot := create_snapshot(spec, scale=scale), spec, path, False)
    onnx.checker.check_model(path, full_check=True)
    encoder, model = RowEncoder(spec), ScoringModel(spec.compute_hash(), snapshot.parameters)

    def score_row(row):
        try:
            return model.score_rows(encoder.encode_rows([row], None).indexes)[0]
        except InvalidInputError:
            return math.nan

    empty_row = dict.fromkeys(spec.column_names)
    numeric_names = {field.name for field in spec.fields if field.edges}
    values = {key: NUMBERS if key in numeric_names else CATEGORIES for key in empty_row}
    rows = [empty_row | {key: value} for key in values for value in values[key]]
    for key, items in values.items():
        values[key] = [item for item in items if score_row(empty_row | {key: item}) > 0]
    rows += [{key: x[random.integers(len(x))] for key, x in values.items()} for _ in range(500)]
    session = onnxruntime.InferenceSession(path)
    (actual,) = session.run(None, create_inputs(session, rows))
    differing_rows = [
        row
        for row, value in zip(rows, actual, strict=True)
        if value != pytest.approx(score_row(row), rel=1e-9, abs=0, nan_ok=True)
    ]
    assert [{k: v for k, v in row.items() if v is not None} for row in differing_rows[:5]] == []
    assert np.isnan(actual).any() and np.isfinite(actual[-500:]).all()
    assert session.get_modelmeta().custom_metadata_map["model_id"] == model.id


def test_file_is_replaced_neither_by_an_older_round_nor_by_a_local_model(tmp_path):
    spec, path = SPECS["closed"], tmp_path / "model.onnx"
    path.write_bytes(b"no model")
    save_onnx_model(create_snapshot(spec), spec, path, False)
    with pytest.raises(OlderSnapshotError):
        save_onnx_model(create_snapshot(spec, 4), spec, path, False)
    with pytest.raises(ConfigError, match="holds the shared snapshot"):
        save_onnx_model(create_snapshot(spec, 6), spec, path, True)


@pytest.mark.parametrize("save_first", [save_onnx_model, save_snapshot])
@pytest.mark.parametrize("save_second", [save_onnx_model, save_snapshot])
def test_local_model_replaces_no_snapshot_of_any_format(tmp_path, save_first, save_second):
    spec, path = BENCHMARK_FEATURES, tmp_path / "model"
    save_first(create_snapshot(spec), spec, path, False)
    content = path.read_bytes()
    with pytest.raises(ConfigError, match="holds the shared snapshot"):
        save_second(create_snapshot(spec, 6), spec, path, True)
    assert path.read_bytes() == content


def test_exported_local_model_scores_as_the_learner(tmp_path):
    rows = generate_rows(5_000)
    with (
        run_cluster(tmp_path, 1) as cluster,
        Client.from_config(load_member_config(cluster.members[0].config)) as client,
    ):
        client.put_batch("test", 0, rows)
        arguments = "--format", "onnx", "--model", "local", "--config", cluster.members[0].config
        run_meshwell("snapshot", "export", *arguments, cwd=tmp_path)
        session = onnxruntime.InferenceSession(path := tmp_path / "private-local-model.onnx")
        model_id = session.get_modelmeta().custom_metadata_map["model_id"]
        expected = client.score(rows, model_id).probabilities
    assert path.stat().st_mode & 0o777 == 0o600
    assert len(set(expected)) > 100
    assert session.run(None, create_inputs(session, rows))[0] == pytest.approx(expected, rel=1e-9)
