"""Fault sequences at the boundaries of the proof in docs/privacy.md."""

import pytest

from meshwell.features import LabelCode
from tests.core.test_id_retention import send_report
from tests.core.test_rollback import lose_disk
from tests.core.test_sharing import DAY_S, skip_time
from tests.core.test_stored_windows import add_rows, get_mechanism, old_network  # noqa: F401


@pytest.mark.parametrize("pause_s", [10, 3_600, DAY_S])
def test_pause_discards_only_the_windows_that_a_standby_may_have_closed(
    old_network,  # noqa: F811
    pause_s,
    monkeypatch,
):
    network = old_network
    add_rows(network)
    network.learners[0].request_checkpoint()
    mechanism, released_indexes = get_mechanism(network), []
    hold_times_s, has_rows = mechanism._hold_times_s.copy(), mechanism._sums.any(1)
    is_passed = (hold_times_s > 0) & (hold_times_s <= network.now.wall_s + pause_s)
    close_windows = mechanism.close_windows

    def record_indexes(indexes):
        released_indexes.extend(indexes[mechanism._sums[indexes].any(1)])
        return close_windows(indexes)

    monkeypatch.setattr(mechanism, "close_windows", record_indexes)
    skip_time(network, pause_s)
    is_retained = mechanism._sums.any(1)
    is_retained[released_indexes] = True
    assert (is_passed & has_rows).any() == (pause_s > 10)
    assert not is_retained[is_passed].any()
    assert is_retained[has_rows & (hold_times_s > network.now.wall_s)].all()


@pytest.mark.parametrize("clock_error_s", [-30, -5, 0, 5])
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_own_clock_does_not_move_the_fence_before_the_start(network, kind, clock_error_s):
    copy = network.copy_disk(0)
    network.run_rounds(40)
    rows = network.create_rows([1], -2, LabelCode.FRAUD)
    network.send_rows(rows)
    network.run_rounds(12)
    assert len(network.shared_rows) == 1
    network.wall_errors_s[0] = clock_error_s
    lose_disk(network, kind, copy)
    network.run_rounds(200)
    assert send_report(network, 1, rows.event_times) == (0, 0, 1, 0)
    assert network.send_rows(network.create_rows([2])) == (1, 0, 0, 0)
