"""Model ids, their history and pins."""

import asyncio
import contextlib
import json
import os
import shutil
import sqlite3
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.client import ApiError, Body, Scorer
from meshwell.features import BENCHMARK_FEATURES
from meshwell.node import served_models
from meshwell.node.event_log import EventLog
from meshwell.node.http_messages import HttpError
from meshwell.node.served_models import COMPLETE_BURST_COUNT, HISTORY_FILE_NAME, ServedModels
from meshwell.storage import StorageError
from meshwell.storage.record_file import PIN_FILE_NAME
from tests.node.support import generate_rows, run_cluster
from tests.waiting import wait_until

ROWS = generate_rows(10, seed=99)
INDEXES = np.arange(34, dtype=np.uint16).reshape(2, 17)


def run_command(member, *arguments):
    arguments = [*map(str, arguments), "--config", str(member.config)]
    result = CliRunner().invoke(root_command, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def test_id_determines_each_score_and_reproduces_it_after_a_restart(tmp_path):
    with run_cluster(tmp_path, 1) as cluster, cluster.members[0].create_client() as client:
        history, known_scores = [], {}
        for sequence in range(2 * COMPLETE_BURST_COUNT):
            batch = generate_rows(300, sequence)
            client.put_batch("feed", sequence, [batch[0] | {"is_fraud": 1}, *batch[1:]])
            history += [client.score(ROWS, model) for model in ("local", "local", "snapshot")]
        for scores in history:
            assert (
                known_scores.setdefault(scores.model_id, scores.probabilities)
                == scores.probabilities
            )
        # Each acknowledged batch is in the next score.
        assert len({scores.model_id for scores in history[::3]}) == 2 * COMPLETE_BURST_COUNT
        cluster.stop()
        cluster.start()
        cluster.wait_until_ready()
        for model_id, probabilities in known_scores.items():
            scores = client.score(ROWS, model_id)
            assert (scores.model_id, scores.probabilities) == (model_id, probabilities)
        listed_ids = {item.model_id for item in client.list_models().models}
        assert history[0].model_id in listed_ids and not client.list_models(before_s=1).models
        incomplete_id = next(x.model_id for x in history[::3] if x.model_id not in listed_ids)
        for expected_code, send_request in [
            ("incomplete_model", lambda: client.score(generate_rows(50), incomplete_id)),
            ("incomplete_model", lambda: client.pin_model(incomplete_id)),
            ("unknown_model", lambda: client.pin_model("0" * 32)),
            ("unknown_model", lambda: client.score(ROWS, "0" * 32)),
            ("invalid_request", lambda: client.pin_model("local")),
        ]:
            with pytest.raises(ApiError) as error:
                send_request()
            assert error.value.code == expected_code


def test_pin_outlasts_training_a_crash_and_a_lost_disk(tmp_path):
    def check_pin():
        scores, status = client.score(ROWS), client.get_status()
        assert (scores.model_id, scores.probabilities) == (pinned.model_id, pinned.probabilities)
        assert status["pinned_model_id"] == pinned.model_id
        assert any(pinned.model_id in warning["message"] for warning in status["warnings"])

    with run_cluster(tmp_path / "cluster", 1) as cluster:
        member, path = cluster.members[0], tmp_path / "model.json"
        with member.create_client() as client:
            client.put_batch("feed", 0, generate_rows(3_000))
            pinned = client.score(ROWS)
            client.put_batch("feed", 1, generate_rows(3_000, seed=1))
            assert pinned.model_id in run_command(member, "model", "list")
            run_command(member, "model", "pin", pinned.model_id)
            client.put_batch("feed", 2, generate_rows(3_000, seed=2))
            first_round = client.get_snapshot().round
            wait_until(lambda: client.get_snapshot().round > first_round)
            check_pin()
            run_command(member, "snapshot", "export", path, "--model", "local")
            scores = Scorer(path).score_with_id(ROWS)
            assert scores.model_id == json.loads(path.read_text())["model_id"] == pinned.model_id
            assert scores.probabilities == pinned.probabilities
            run_command(member, "backup", tmp_path / "backup")
            for is_disk_lost in False, True:
                cluster.kill()
                if is_disk_lost:
                    shutil.rmtree(Path(member.config).parent / "data")
                    run_command(member, "restore", tmp_path / "backup", "--epsilon", 4)
                cluster.start()
                cluster.wait_until_ready()
                check_pin()
            run_command(member, "model", "unpin")
            cluster.kill()
            cluster.start()
            cluster.wait_until_ready()
            assert client.score(ROWS).probabilities != pinned.probabilities
            status = client.get_status()
            assert (status["pinned_model_id"], status["transaction_count"]) == (None, 9_000)


def test_invalid_values_score_as_missing_in_every_format(tmp_path):
    rows = [ROWS[0] | {"amount": "?!"}, ROWS[1], ROWS[2] | {"amount": "inf", "hour": "1e999"}]
    missing_rows = [rows[0] | {"amount": None}, rows[1], rows[2] | {"amount": None, "hour": None}]
    lines = [",".join(map(str, cells)) for cells in [rows[0], *(row.values() for row in rows)]]
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    with run_cluster(tmp_path, 1) as cluster, cluster.members[0].create_client() as client:
        client.put_batch("feed", 0, generate_rows(3_000))
        for batch in rows, columns, Body("\n".join(lines).encode(), "text/csv"):
            scores = client.score(batch, on_invalid="missing")
            assert scores.invalid_rows == {"amount": [0, 2], "hour": [2]}
            assert scores.probabilities == client.score(missing_rows, scores.model_id).probabilities
            with pytest.raises(ApiError, match=r"row [13], column"):
                client.score(batch)
        with pytest.raises(ApiError, match="400"):
            client.score(Body(b'[{"amount": 1'), on_invalid="missing")


def test_numbers_that_cannot_be_converted_score_as_missing(tmp_path):
    with (
        run_cluster(tmp_path, 1, has_local_features=True) as cluster,
        cluster.members[0].create_client() as client,
    ):
        for name, number in [
            ("transaction_id", "1.2345678E7"),
            ("card_id", "1.2345678E7"),
            ("card_id", "9" * 5_000),
            ("amount", "9" * 5_000),
        ]:
            body = Body(
                json.dumps([ROWS[0] | {name: "NUMBER"}]).replace('"NUMBER"', number).encode()
            )
            assert client.score(body, on_invalid="missing").invalid_rows == {name: [0]}
            with pytest.raises(ApiError, match=name):
                client.score(body)


class ChangingLearner(SimpleNamespace):
    change_count, has_failed_refit = 0, False

    def compute_parameters(self, _):
        self.change_count += 1
        rng = np.random.default_rng(self.change_count)
        return rng.standard_normal(BENCHMARK_FEATURES.parameter_count, np.float32)


def run_with_models(directory, run_steps, max_bytes=10**6):
    async def run_test():
        with open(os.devnull, "w") as log_file:
            learner, log = ChangingLearner(), EventLog("member", log_file.fileno())
            models = ServedModels(learner, BENCHMARK_FEATURES, directory, max_bytes, log)

            def serve_model(indexes=None):
                learner.change_count += 1
                models.record_use(model := models.get_model("local"), indexes)
                return model

            await run_steps(models, serve_model)
            await models.close()

    asyncio.run(run_test())


def test_history_is_private_and_bounded_and_keeps_the_newest_models(tmp_path):
    async def run_steps(models, serve_model):
        oldest = serve_model()
        await models.pin_model(oldest.id)
        await models.pin_model(None)
        for _ in range(50):
            newest = serve_model()
            await models.load_model(newest.id, None)
        assert 10 <= len(await models.list_models(np.inf, 100)) <= 12
        with pytest.raises(HttpError, match="no model"):
            await models.load_model(oldest.id, None)
        await models.pin_model(newest.id)
        assert models.get_model("local").id == newest.id

    run_with_models(tmp_path, run_steps)
    status = (tmp_path / HISTORY_FILE_NAME).stat()
    assert status.st_size < 1.2 * 10**6 and status.st_mode & 0o777 == 0o600


def test_model_that_scores_few_rows_takes_few_bytes(tmp_path):
    async def run_steps(models, serve_model):
        served = [serve_model(INDEXES) for _ in range(1_000)]
        for model in served[::50]:
            loaded = await models.load_model(model.id, INDEXES)
            assert loaded.score_rows(INDEXES).tolist() == model.score_rows(INDEXES).tolist()

    run_with_models(tmp_path, run_steps, max_bytes=10**9)
    assert (tmp_path / HISTORY_FILE_NAME).stat().st_size < COMPLETE_BURST_COUNT * 82_000 + 400_000


def test_history_is_created_before_the_first_score(tmp_path):
    run_with_models(tmp_path, lambda models, serve_model: asyncio.sleep(0))
    with contextlib.closing(sqlite3.connect(tmp_path / HISTORY_FILE_NAME)) as database:
        assert database.execute("SELECT count(*) FROM models").fetchall() == [(0,)]


def test_unusable_history_is_reported_and_completed_after_its_removal(tmp_path, monkeypatch):
    async def run_steps(models, serve_model):
        model, _ = await models.keep_model(serve_model(), 0)
        assert HISTORY_FILE_NAME in models.error
        dropped = [serve_model() for _ in range(20)][-1]  # Memory is bounded meanwhile.
        with pytest.raises(StorageError):
            await models.pin_model(model.id)
        path.unlink()
        assert (await models.load_model(model.id, None)).id == model.id and models.error is None
        with pytest.raises(HttpError, match="no model"):
            await models.load_model(dropped.id, None)

    monkeypatch.setattr(served_models, "MAX_UNWRITTEN_BYTES", 500_000)
    (path := tmp_path / HISTORY_FILE_NAME).write_bytes(b"damaged" * 1_000)
    run_with_models(tmp_path, run_steps)


def test_damaged_pin_refuses_the_start_and_names_the_remedy(tmp_path):
    run_with_models(tmp_path, lambda models, serve_model: models.pin_model(serve_model().id))
    content = (path := tmp_path / PIN_FILE_NAME).read_bytes()
    for damaged in content[:40_000], content[:9_000] + bytes(512) + content[9_512:]:
        path.write_bytes(damaged)
        with pytest.raises(StorageError, match=f"{PIN_FILE_NAME} is damaged; remove it"):
            run_with_models(tmp_path, None)


def test_damaged_parameters_are_never_used(tmp_path):
    async def store_models(models, serve_model):
        served.extend(serve_model(INDEXES) for _ in range(COMPLETE_BURST_COUNT + 1))

    async def load_models(models, _):
        for model in served[0], served[-1]:
            with pytest.raises(StorageError, match="damaged"):
                await models.load_model(model.id, INDEXES)

    served = []
    run_with_models(tmp_path, store_models, 10**9)
    with sqlite3.connect(tmp_path / HISTORY_FILE_NAME) as database:
        database.execute("UPDATE models SET parameters = zeroblob(length(parameters))")
    database.close()
    run_with_models(tmp_path, load_models)
