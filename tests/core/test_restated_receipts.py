"""A receipt calls a row a duplicate only if it changes nothing."""

import random
from dataclasses import replace

import pytest

from meshwell.config import ShareDelays
from tests.core.test_sharing import DAY_S, REPORT, RETRACTION, skip_time


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_report_after_its_retraction_is_no_duplicate(network, is_upgraded):
    for label in (REPORT, RETRACTION, REPORT):
        network.run_rounds(5)
        if is_upgraded:  # Release 0.4.0 stored only the flags.
            network.learners[0]._gate.scheduler._retractions.statements.runs.clear()
        *_, duplicate_count = network.send_rows(network.create_rows([1], label=label))
    assert duplicate_count == 0


@pytest.mark.parametrize("seed", range(3))
def test_only_a_statement_that_reverses_nothing_is_a_duplicate(network, seed):
    rng, latest = random.Random(seed), (1, RETRACTION)
    for offset_s, label in ((0, REPORT), latest):
        network.send_rows(network.create_rows([1], offset_s, label))
    for index in range(40):
        statement = rng.randint(index // 2, index), rng.choice([REPORT, RETRACTION])
        is_reversal = max(latest, statement)[1] != latest[1]
        latest = max(latest, statement)
        receipt = network.send_rows(network.create_rows([1], *statement))
        assert receipt == (0, 0, is_reversal, not is_reversal)
        if index % 9 == 0:
            network.restart_learner(0)
    network.run_rounds(60)
    assert not network.shared_rows


def test_retraction_withdraws_a_report_that_has_outlasted_its_claim(network):
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(3, 3, 70 * DAY_S))
    network.learners[0].apply_settings(settings, network.alliance)
    network.send_rows(network.create_rows([1, 2], 40, REPORT))
    skip_time(network, 65 * DAY_S)
    network.send_rows(network.create_rows([1], label=RETRACTION))
    skip_time(network, 5 * DAY_S)
    network.run_rounds(100)
    assert network.shared_rows == [(2, REPORT)]
