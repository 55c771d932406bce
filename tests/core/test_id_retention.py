"""A labelled row and its report are never both shared, whatever `has_late_reports` was or is."""

import pytest

from tests.core.test_sharing import DAY_S, REPORT, skip_time


def set_late_reports(network, has_late_reports):
    network.restart_learner(0, has_late_reports=has_late_reports)
    network.run_rounds(60)


def send_report(network, id_hash, transaction_times):
    report = network.create_rows([id_hash], label=REPORT)
    report.transaction_times = transaction_times
    return network.send_rows(report)


@pytest.mark.parametrize(("age_days", "expected"), [(6.99, (0, 0, 0, 1)), (8.01, (1, 0, 0, 0))])
def test_labelled_id_lasts_seven_days_without_late_reports(network, age_days, expected):
    set_late_reports(network, False)
    network.send_rows(network.create_rows([1]))
    skip_time(network, age_days * DAY_S)
    assert network.send_rows(network.create_rows([1])) == expected


@pytest.mark.parametrize("age_days", [6, 9, 59, 62])
@pytest.mark.parametrize("has_late_reports", [False, True])
@pytest.mark.parametrize("had_late_reports", [False, True])
def test_report_of_a_labelled_row_is_never_shared(
    network, had_late_reports, has_late_reports, age_days
):
    set_late_reports(network, had_late_reports)
    rows = network.create_rows([1])
    assert network.send_rows(rows) == (1, 0, 0, 0)
    network.run_rounds(30)
    set_late_reports(network, has_late_reports)
    skip_time(network, age_days * DAY_S)
    assert send_report(network, 1, rows.event_times)[:2] == (0, 0)
    max_days = 60 if had_late_reports and has_late_reports else 7
    assert send_report(network, 2, rows.event_times)[0] == (age_days < max_days)


def test_late_reports_are_shared_for_transactions_after_the_short_period(network):
    set_late_reports(network, False)
    set_late_reports(network, True)
    skip_time(network, 2 * DAY_S)
    times = network.create_rows([1]).event_times
    skip_time(network, 30 * DAY_S)
    assert send_report(network, 1, times) == (1, 0, 0, 0)


def test_report_of_unfenced_history_is_fenced_once_its_id_may_have_expired(network):
    network.restart_learner(0, is_test_member=True)
    network.run_rounds(60)
    history = network.create_rows([1], -DAY_S)
    assert network.send_rows(history) == (1, 0, 0, 0)
    network.run_rounds(40)
    skip_time(network, 62 * DAY_S)
    report = network.create_rows([1], -63 * DAY_S, REPORT)
    report.transaction_times = history.event_times
    assert network.send_rows(report) == (0, 0, 1, 0)
