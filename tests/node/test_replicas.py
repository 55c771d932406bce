"""Scoring replicas, as real processes."""

import contextlib
import json
import random
import shutil
import subprocess
import time
from types import SimpleNamespace

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from benchmarks.replicas import ReplicaProcess, run_scenario
from meshwell.cli import root_command
from meshwell.client import ApiError, Client, ClientError, Scorer
from meshwell.client.scorer import load_model
from meshwell.config import ConfigError, load_alliance, load_member_config
from meshwell.config.api_certificate import generate_api_certificate
from meshwell.config.application import install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.member_edits import update_member_file
from meshwell.config.model_changes import plan_change
from meshwell.core import LearnerSettings, LearnerStore
from meshwell.features import Field, InvalidInputError
from meshwell.storage import LocalFileSystem
from meshwell_testbed.cluster.ports import PortReservation
from tests.cli.members import MESHWELL
from tests.node.support import generate_columns, generate_rows, run_cluster
from tests.waiting import wait_until

ROWS = generate_rows(20)


@pytest.fixture
def port():
    with contextlib.closing(PortReservation()) as reservation:
        yield reservation.allocate_ports(1)[0]


@contextlib.contextmanager
def run_export(member, path):
    options = "--model", "local", "--interval", "0.5", "--config", member.config
    with subprocess.Popen([*MESHWELL, "snapshot", "export", path, *options]) as process:
        try:
            yield
        finally:
            process.kill()


def test_every_score_is_answered_and_reproduced_while_processes_are_killed(tmp_path):
    answers, model_count, wrong_count = run_scenario(tmp_path, rate=200, phase_s=0.5, seed=1)
    assert len(answers) > 200 and all(answer.body for answer in answers)
    assert model_count >= 3 and wrong_count == 0


def test_replica_follows_pins_and_reports_its_age_across_outages(tmp_path, port):
    path = tmp_path / "model.json"
    with (
        run_cluster(tmp_path / "cluster", 1) as cluster,
        cluster.members[0].create_client() as learner,
        ReplicaProcess(cluster.members[0], path, port, "--max-age=3600") as replica,
    ):
        learner.put_batch("feed", 0, generate_rows(3_000), local_only=True)
        pinned = learner.score(ROWS)
        learner.put_batch("feed", 1, generate_rows(3_000, seed=1), local_only=True)
        replica.start()
        first = replica.client.score(ROWS)
        assert first.model_id != pinned.model_id
        learner.put_batch("feed", 2, generate_rows(3_000, seed=2), local_only=True)
        assert learner.get_local_model(max_age_s=3_600).model_id == first.model_id
        learner.pin_model(pinned.model_id)
        wait_until(lambda: Scorer(path).model_id == pinned.model_id)
        assert path.stat().st_mode & 0o777 == 0o600
        cluster.kill()
        kill_time_s = time.time()
        replica.process.terminate()
        assert replica.process.wait() == 0
        shutil.copy(path, path.with_suffix(".copy")).replace(path)  # with a new modification time
        replica.start()
        outage_s, scores = time.time() - kill_time_s, replica.client.score(ROWS)
        assert (scores.model_id, scores.probabilities) == (pinned.model_id, pinned.probabilities)
        assert outage_s <= scores.model_age_s < outage_s + 60
        invalid = replica.client.score([ROWS[0] | {"amount": "?!"}], on_invalid="missing")
        assert invalid.invalid_rows == {"amount": [0]}
        for model in "snapshot", first.model_id:
            with pytest.raises(ApiError, match="404"):
                replica.client.score(ROWS, model)
        with (
            Client(replica.url, score_token="x" * 20) as other,
            pytest.raises(ApiError, match="401"),
        ):
            other.score(ROWS)

        replica.kill()
        document = json.loads(path.read_text())
        document["parameters"][0] += 1
        path.write_text(json.dumps(document))
        replica.start(is_waiting=False)

        def is_refused():
            with pytest.raises(ClientError) as error:
                replica.client.score(ROWS)
            return "503" in str(error.value)

        wait_until(is_refused, timeout_s=120)
        cluster.start()
        wait_until(lambda: Scorer(path).model_id == pinned.model_id, 120, (ConfigError,))
        learner.unpin_model()
        wait_until(
            lambda: replica.client.score(ROWS).model_id not in (pinned.model_id, first.model_id)
        )


def test_replaced_token_file_applies_to_the_replica_and_to_its_requests(tmp_path, port):
    path, token_path, new_token = tmp_path / "model.json", tmp_path / "token", "n" * 32
    with run_cluster(tmp_path / "cluster", 1) as cluster:
        member = cluster.members[0]
        token_path.write_text(member.tokens.score)
        with (
            ReplicaProcess(
                member, path, port, "--max-age=1", token_setting=f"file:{token_path}"
            ) as replica,
            run_export(member, export_path := tmp_path / "export.json"),
            Client(replica.url, score_token=new_token) as client,
            member.create_client() as learner,
        ):
            replica.start()
            first_id = replica.client.score(ROWS).model_id
            wait_until(export_path.exists)
            settings = member.config.read_text()
            member.config.write_text(settings.replace(member.tokens.score, new_token))
            token_path.write_text(new_token)
            wait_until(lambda: client.score(ROWS), 60, (ApiError,))
            with pytest.raises(ApiError, match="401"):
                replica.client.score(ROWS)

            def is_learner_reloaded():
                with contextlib.suppress(ApiError):
                    return not learner.score(ROWS)
                return True

            wait_until(is_learner_reloaded)
            learner.put_batch("feed", 0, generate_rows(3_000), local_only=True)
            wait_until(lambda: client.score(ROWS).model_id != first_id)
            wait_until(lambda: Scorer(export_path).model_id == client.score(ROWS).model_id)


def test_replica_follows_a_pin_while_a_restored_learner_has_no_round(tmp_path, port):
    path = tmp_path / "model.json"
    with (
        run_cluster(tmp_path / "cluster", 2) as cluster,
        (member := cluster.members[0]).create_client() as learner,
        ReplicaProcess(member, path, port, "--max-age=1") as replica,
        run_export(member, export_path := tmp_path / "export.json"),
    ):
        learner.put_batch("feed", 0, generate_rows(3_000), local_only=True)
        pinned_id = learner.get_local_model(max_age_s=0).model_id
        learner.put_batch("feed", 1, generate_rows(3_000, seed=1), local_only=True)
        replica.start()
        wait_until(lambda: Scorer(path).model_id != pinned_id, 120, (ConfigError,))
        wait_until(lambda: Scorer(export_path).model_id != pinned_id, 120, (ConfigError,))
        scorer = Scorer(export_path)
        cluster.kill()
        config = load_member_config(member.config)
        with contextlib.closing(LearnerStore(LocalFileSystem(), config.data_directory)) as store:
            store.mark_restored(LearnerSettings.from_config(config), time.time())
        cluster.start([0])
        wait_until(lambda: is_answering(learner))
        with pytest.raises(ApiError, match="503"):
            learner.get_local_model()
        learner.pin_model(pinned_id)
        wait_until(lambda: Scorer(path).model_id == pinned_id)
        assert replica.client.score(ROWS).model_id == pinned_id
        wait_until(lambda: scorer.model_id == pinned_id)


def is_answering(client):
    with contextlib.suppress(ClientError):
        return client.get_status()


def test_plain_http_off_loopback_is_refused(tmp_path, port):
    arguments = ["serve", str(tmp_path / "model.json"), "--listen", f"0.0.0.0:{port}"]
    variables = {"MESHWELL_SCORE_TOKEN": "x" * 20, "MESHWELL_API_URL": f"http://127.0.0.1:{port}"}
    result = CliRunner().invoke(root_command, arguments, env=variables)
    assert result.exit_code == 2 and "requires --certificate" in result.output


@pytest.mark.parametrize("new_fields", [(), (Field(("channel",), 9),)], ids=["retired", "appended"])
def test_replica_follows_a_change_of_the_features(tmp_path, port, new_fields):
    with (
        run_cluster(tmp_path / "cluster", 1) as cluster,
        ReplicaProcess(member := cluster.members[0], tmp_path / "model.json", port) as replica,
    ):
        replica.start()
        columns = generate_columns(5)
        del columns["device_type"]
        with pytest.raises(ApiError, match="device_type"):
            replica.client.score(columns)
        base = load_alliance(cluster.alliance_path)
        fields = [field for field in base.features.fields if field.name != "device_type"]
        features = replace(base.features, fields=(*fields, *new_fields))
        proposed = build_next_version(base, settings=plan_change(base, 0.0, features, None))
        install_alliance(member.config, proposed)
        cluster.stop()
        cluster.start()
        wait_until(lambda: replica.client.score(columns), ignored_errors=[ApiError])
        wait_until(
            lambda: load_model(tmp_path / "model.json", ()).encoder.spec == proposed.features
        )


@pytest.mark.filterwarnings("ignore:.*without card history")
def test_learner_replica_and_scorer_give_equal_scores_or_refusals(tmp_path, port):
    def score_row(scorer, row, *arguments):
        try:
            return scorer([row], *arguments).probabilities
        except (ApiError, InvalidInputError):
            return None

    rng, rows = random.Random(0), generate_rows(300)
    extra_values = {"device_score": 0.5, "city": "a", "memo": "b", "card_id": "c", "unknown": 1}
    for row in rows:
        row.update(rng.sample(list(extra_values.items()), rng.randrange(3)))
        for key in rng.sample(["amount", "merchant_id", "device_type", "mcc"], rng.randrange(3)):
            del row[key]
            row.update(rng.choice([{}, {}, *({key: x} for x in (None, "", "unknown", "#REF!"))]))
    with run_cluster(tmp_path / "cluster", 1, []) as cluster:
        columns = {"device_score": "number", "city": "category"}
        settings = {"card_key": "a" * 64, "columns": columns}
        member, path = cluster.members[0], tmp_path / "export.json"
        update_member_file(member.config, {"unused_keys": ["memo"], "local_features": settings})
        cluster.start()
        cluster.wait_until_ready()
        with (
            member.create_client() as learner,
            ReplicaProcess(member, tmp_path / "model.json", port) as replica,
            run_export(member, path),
        ):
            learner.put_batch("feed", 0, generate_rows(3_000), local_only=True)
            learner.pin_model(model_id := learner.get_local_model(0).model_id)
            replica.start()
            wait_until(lambda: Scorer(path).model_id == model_id, 120, (ConfigError,))
            expected = [score_row(learner.score, row) for row in rows]
            assert 30 < expected.count(None) < 200
            for scorer in (replica.client.score, Scorer(path).score_with_id):
                assert [score_row(scorer, row) for row in rows] == expected


def test_replica_and_export_follow_a_renewed_certificate(tmp_path, port):
    def restart_with_new_certificate():
        cluster.stop()
        settings = generate_api_certificate(member.config.parent, "127.0.0.1:1", [])
        client = Client.from_config(config := update_member_file(member.config, settings))
        cluster.start()
        wait_until(client.is_ready)
        return config, client

    with run_cluster(tmp_path / "cluster", 1) as cluster:
        member, path = cluster.members[0], tmp_path / "export.json"
        config, _ = restart_with_new_certificate()
        options = "--max-age=1", f"--api-certificate={config.api_certificate_path}"
        learner = SimpleNamespace(tokens=member.tokens, api_url=config.api_url)
        with (
            ReplicaProcess(learner, tmp_path / "model.json", port, *options) as replica,
            run_export(member, path),
        ):
            replica.start()
            wait_until(path.exists)
            with restart_with_new_certificate()[1] as client:
                client.put_batch("feed", 0, generate_rows(3_000), local_only=True)
                client.pin_model(model_id := client.get_local_model(0).model_id)
            wait_until(lambda: replica.client.score(ROWS).model_id == model_id)
            wait_until(lambda: Scorer(path).model_id == model_id)
