"""The in-process scorer and its snapshot file."""

import errno
import json
import math
import pathlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.client import ApiError, Client, Scorer, Snapshot, TransportError
from meshwell.client.scorer import OlderSnapshotError, save_snapshot
from meshwell.config import ConfigError
from meshwell.features import BENCHMARK_FEATURES, InvalidInputError
from tests.cli.members import wait_until
from tests.features.samples import ENCODER, ROW, SPEC, convert_to_columns, generate_rows
from tests.node.support import run_cluster


def write_snapshot(path, round_number):
    """Write and return parameters that depend on `round_number`."""
    parameters = np.random.default_rng(round_number).normal(size=SPEC.parameter_count)
    parameters = parameters.astype(np.float32).astype(float)  # as a learner sends them
    save_snapshot(Snapshot(round_number, parameters, SPEC.compute_hash()), SPEC, path)
    return parameters


def compute_probability(parameters):
    return 1 / (1 + math.exp(-sum(parameters[ENCODER.encode_rows([ROW]).indexes[0]])))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "snapshot.json"


def test_scorer_agrees_with_the_learner_and_outlives_it(tmp_path, path):
    rows = generate_rows(500)
    with run_cluster(tmp_path / "cluster", 2, features=SPEC) as cluster:
        member = cluster.members[0]
        arguments = ["snapshot", "export", str(path), "--config", str(member.config)]

        def export_snapshot():
            CliRunner().invoke(root_command, arguments, catch_exceptions=False)

        export_snapshot()
        scorer, first_round = Scorer(path, reload_interval_s=0), Scorer(path).round
        with member.create_client() as client:
            client.put_batch("test", 0, rows)
            while True:  # Until both requests see one later round, whose model has left the prior.
                scores = client.score(rows, "snapshot")
                export_snapshot()
                is_trained = len(set(scores.probabilities)) > 100
                if is_trained and scorer.round == scores.round > first_round:
                    break
        cluster.kill([0])
        with pytest.raises(TransportError):
            export_snapshot()
        assert scorer.score(rows) == pytest.approx(scores.probabilities, rel=1e-12)
        cluster.start([0])
        cluster.wait_until_ready([0])
        export_snapshot()
        assert scorer.round >= scores.round


def test_rows_columns_and_contributions_agree(path):
    parameters = write_snapshot(path, 1)
    scorer, rows = Scorer(path), [ROW, *generate_rows(20)]
    assert scorer.score_row(ROW) == pytest.approx(compute_probability(parameters))
    columns = convert_to_columns(rows)
    assert scorer.score(columns).tolist() == scorer.score(rows).tolist()
    [contributions] = scorer.explain([ROW], field_count=99)
    terms = zip(parameters[ENCODER.encode_rows([ROW]).indexes[0]], SPEC.field_names, strict=True)
    expected = sorted(list(terms)[1:], reverse=True)
    assert [(item.logit, item.field) for item in contributions] == expected
    assert scorer.explain([ROW], 2) == [contributions[:2]]
    assert scorer.score([]).shape == (0,)


@pytest.mark.parametrize(
    ("batch", "field_count"), [([{"Amount": 1}], 1), ([5], 1), ([ROW], 0), ([ROW] * 2_000, 3)]
)
def test_invalid_request_is_refused(path, batch, field_count):
    write_snapshot(path, 1)
    with pytest.raises(InvalidInputError):
        Scorer(path).explain(batch, field_count)


@pytest.mark.parametrize(
    "damage_text",
    [
        lambda text: text[: len(text) // 2],
        lambda text: json.dumps(
            {**json.loads(text), "model_id": "", "parameters": [1e39] * SPEC.parameter_count}
        ),
        lambda text: json.dumps({**json.loads(text), "parameters": [0.0] * SPEC.parameter_count}),
        lambda text: text.replace("snapshot/1", "snapshot/2"),
        lambda text: json.dumps({**json.loads(text), "parameters": [0.0]}),
        lambda text: json.dumps(
            {**json.loads(text), "parameters": [math.nan] * SPEC.parameter_count}
        ),
    ],
)
def test_invalid_replacement_keeps_the_previous_model(path, damage_text, caplog):
    expected = compute_probability(write_snapshot(path, 1))
    scorer = Scorer(path, reload_interval_s=0)
    path.write_text(damage_text(path.read_text()))
    with pytest.raises(ConfigError, match=path.name):
        Scorer(path)
    assert [scorer.score_row(ROW), scorer.score_row(ROW)] == pytest.approx([expected] * 2)
    assert len(caplog.records) == 1
    path.unlink()
    assert scorer.round == 1
    write_snapshot(path, 2)
    assert scorer.round == 2


def test_older_round_replaces_neither_the_file_nor_the_loaded_model(path, caplog):
    expected = compute_probability(write_snapshot(path, 5))
    scorer = Scorer(path, reload_interval_s=0)
    with pytest.raises(OlderSnapshotError, match="round 4 is older than round 5"):
        write_snapshot(path, 4)
    assert Scorer(path).round == 5
    path.unlink()
    write_snapshot(path, 4)
    assert (scorer.round, scorer.score_row(ROW)) == (5, pytest.approx(expected))
    assert "older" in caplog.text
    write_snapshot(path, 6)
    assert scorer.round == 6


def test_threads_see_whole_snapshots_during_replacement(path):
    expected = [compute_probability(write_snapshot(path, 0))]
    scorer = Scorer(path, reload_interval_s=0)
    with ThreadPoolExecutor(3) as pool:
        readers = [
            pool.submit(lambda: {scorer.score_row(ROW) for _ in range(2_000)}) for _ in range(3)
        ]
        expected += [compute_probability(write_snapshot(path, number)) for number in range(1, 10)]
    for probability in set().union(*(reader.result() for reader in readers)):
        assert np.isclose(probability, expected).any()
    assert scorer.round == 9


def test_snapshot_of_another_specification_is_not_saved(path):
    with pytest.raises(ConfigError, match="differs"):
        save_snapshot(Snapshot(1, np.zeros(20_000), SPEC.compute_hash()), BENCHMARK_FEATURES, path)


def test_local_model_is_exported_as_a_private_file_that_scores_like_the_learner(tmp_path, path):
    rows, local_path = generate_rows(5_000), tmp_path / "local.json"
    with run_cluster(tmp_path / "cluster", 1, features=SPEC) as cluster:
        member = cluster.members[0]

        def export_model(output_path, model):
            arguments = ["snapshot", "export", str(output_path), "--model", model]
            arguments += ["--config", str(member.config)]
            CliRunner().invoke(root_command, arguments, catch_exceptions=False)

        def compare_scores():
            scores = client.score(rows).probabilities
            export_model(local_path, "local")
            is_equal = Scorer(local_path).score(rows) == pytest.approx(scores, rel=1e-5)
            return is_equal and len(set(scores)) > 100

        with member.create_client() as client:
            client.put_batch("test", 0, rows, local_only=True)
            wait_until(compare_scores)
        with Client(member.api_url, score_token=member.tokens.monitor) as monitor:
            with pytest.raises(ApiError) as error:
                monitor.get_local_model()
            assert error.value.status == 403
        assert local_path.stat().st_mode & 0o777 == 0o600
        assert "private" in json.loads(local_path.read_text())["format"]
        export_model(path, "snapshot")
        with pytest.raises(ConfigError, match="holds the shared snapshot"):
            export_model(path, "local")


def test_replacement_is_loaded_after_a_failed_read(path, monkeypatch):
    def raise_error(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    write_snapshot(path, 1)
    scorer = Scorer(path, reload_interval_s=0)
    write_snapshot(path, 2)
    with monkeypatch.context() as patch:
        patch.setattr(pathlib.Path, "open", raise_error)
        assert scorer.round == 1
    assert scorer.round == 2
