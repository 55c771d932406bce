"""Windows that close early behind slow links have the privacy checks of any other closing."""

from unittest.mock import Mock

import pytest

from meshwell.gossip.latency import LatencyMonitor
from meshwell.learning import CYCLE_ROUND_COUNT


@pytest.fixture(autouse=True)
def report_slow_links(monkeypatch):
    monkeypatch.setattr(LatencyMonitor, "sample_links", lambda *_: (1.0, 2))


def record_mechanism_calls(network):
    mechanism, calls = network.learners[0]._gate._mechanism, Mock()
    for name in ("retain_windows", "close_windows"):
        getattr(calls, name).side_effect = getattr(mechanism, name)
        setattr(mechanism, name, getattr(calls, name))
    return calls


@pytest.mark.parametrize("step", range(CYCLE_ROUND_COUNT))
def test_clock_jump_discards_the_sums_before_an_early_closing(network, step):
    network.run_rounds(30 + step)
    calls = record_mechanism_calls(network)
    network.wall_errors_s[0] = 60
    network.run_rounds(2 * CYCLE_ROUND_COUNT)
    names = [name for name, *_ in calls.method_calls]
    assert names.index("retain_windows") < names.index("close_windows")


def test_each_round_that_closes_windows_has_a_ledger_summary(network):
    calls, learner, summaries = record_mechanism_calls(network), network.learners[0], []
    run_round = learner.run_round

    def record_summary(now):
        calls.reset_mock()
        output = run_round(now)
        if calls.close_windows.called:
            summaries.append(output.summary)
        return output

    learner.run_round = record_summary
    network.run_rounds(3 * CYCLE_ROUND_COUNT)
    assert len(summaries) == 3 and None not in summaries
