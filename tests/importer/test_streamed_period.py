"""Rows from the API count once if a file repeats them without their ids."""

import pytest

from meshwell.importer.cursor import ResumeError
from tests.core.network import Network
from tests.features.samples import format_csv
from tests.importer.test_ingest_with_ids import create_rows

DAY_S = 86_400


def format_rows(rows, *omitted_names):
    names = [name for name in rows[0] if name not in ("transaction_id", *omitted_names)]
    return format_csv([{name: row[name] for name in names} for row in rows])


def send_rows(driver, rows):
    with driver.member.create_client() as client:
        client.create_producer("stream").send(rows)


@pytest.mark.parametrize("omitted_names", [(), ("event_time",)])
@pytest.mark.parametrize("row_count", [1, 300])
def test_rows_from_the_api_are_refused_without_their_ids(driver, row_count, omitted_names):
    send_rows(driver, rows := create_rows(driver, 300))
    with pytest.raises(ResumeError, match=r"could count twice.*--allow-overlap"):
        driver.ingest_text(format_rows(rows[-row_count:], *omitted_names))
    assert driver.ingest_text(format_csv(rows)) == (0, 300, 0)
    assert driver.count_transactions() == 300


def test_rows_from_another_period_or_declared_different_are_accepted(driver):
    rows = create_rows(driver, 200)
    send_rows(driver, rows[:100])
    assert driver.ingest_text(format_rows(rows[100:]), "--allow-overlap") == (100, 0, 0)
    old_rows = create_rows(driver, 300, offset_s=-3 * DAY_S)[200:]
    assert driver.ingest_text(format_rows(old_rows)) == (100, 0, 0)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_period_survives_a_crash(tmp_path, has_checkpoint):
    network = Network(tmp_path, 2)
    network.run_rounds(20)
    network.send_rows(network.create_rows([1], -9 * DAY_S), "meshwell-ingest")
    assert network.learners[0].get_producer("other").streamed_period_s is None
    network.send_rows(network.create_rows([2, 3], [5, -DAY_S]), "first")
    network.send_rows(network.create_rows([4], 9), "second")
    expected = network.now.wall_s - DAY_S, network.now.wall_s + 9
    if has_checkpoint:
        network.learners[0].request_checkpoint()
        network.run_rounds(3)
    assert network.restart_learner(0).get_producer("other").streamed_period_s == expected
