"""An unexpected exception in a refit costs local scores until one succeeds, and nothing else."""

import json
from functools import partial

import pytest

from meshwell.local_model import model
from tests.node.support import (
    encode_rows,
    generate_columns,
    get_status,
    read_events,
    run_cluster,
    send_request,
)
from tests.waiting import wait_until

ROW_COUNT = 5_000  # A batch of this size is refitted at once.


def install_fault(flag_path, function_name, error_type, member):
    function = getattr(model, function_name)

    def call_function(*arguments):
        if flag_path.exists():
            raise error_type("a value of a row")
        return function(*arguments)

    setattr(model, function_name, call_function)
    model.MERGE_BYTES = model.MAX_NEW_BYTES = 1_000


def request_scores(member, name="local"):
    target = f"/v1/score?model={name}"
    return send_request(member, "POST", target, member.tokens.score, encode_rows(20, 99))


def send_batch(member, sequence):
    """The rows have ids and old times, so the model depends on neither arrival nor sharing."""
    columns = generate_columns(ROW_COUNT, sequence)
    numbers = range(sequence * ROW_COUNT, (sequence + 1) * ROW_COUNT)
    columns["transaction_id"] = [f"t{number}" for number in numbers]
    columns["event_time"] = [1.7e9 + number for number in numbers]
    target, body = f"/v1/producers/p/batches/{sequence}", json.dumps(columns).encode()
    assert send_request(member, "PUT", target, member.tokens.ingest, body).status == 200


@pytest.mark.usefixtures("export_test_modules")
@pytest.mark.parametrize(
    ("function_name", "error_type"), [("fit_model", ZeroDivisionError), ("merge_rows", ValueError)]
)
def test_learner_outlives_a_failed_refit(tmp_path, function_name, error_type):
    def check_refusal():
        wait_until(
            lambda: request_scores(member, "snapshot").status == 200, ignored_errors=[OSError]
        )
        wait_until(lambda: get_status(member)["is_batch_log_failing"])
        assert b"refit" in request_scores(member).body
        assert request_scores(member).status == 503
        assert send_request(member, "GET", "/readyz", member.tokens.score).status == 503
        assert send_request(member, "GET", "/v1/local-model", member.tokens.score).status == 503

    def has_equal_scores():
        replies = [request_scores(x) for x in cluster.members]
        scores = [json.loads(reply.body).get("probabilities") for reply in replies]
        return all(scores) and scores[0] == pytest.approx(scores[1], rel=1e-3)

    flag_path = tmp_path / "fault"
    hook = partial(install_fault, flag_path, function_name, error_type)
    with run_cluster(tmp_path / "cluster", 2, learner_hook=hook) as cluster:
        member, reference = cluster.members
        flag_path.touch()
        send_batch(member, 0)
        check_refusal()
        send_batch(member, 1)
        for stop_learner in cluster.kill, cluster.stop:
            stop_learner([0])
            cluster.start([0])
            check_refusal()
        assert error_type.__name__ in read_events(member, "write_failed")[0]["cause"]
        assert "a value of a row" not in member.log_path.read_text()
        flag_path.unlink()
        for sequence in range(2):
            send_batch(reference, sequence)
        wait_until(has_equal_scores)
        assert send_request(member, "GET", "/readyz", member.tokens.score).status == 200
        assert get_status(member)["transaction_count"] == 2 * ROW_COUNT
        wait_until(lambda: not get_status(member)["is_batch_log_failing"])
