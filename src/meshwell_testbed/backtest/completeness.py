"""Warns if a history lacks labels that the comparison depends on."""

import numpy as np

from meshwell.config.member import DAY_S
from meshwell_testbed.backtest.history import History

MIN_REPORTED_SHARE = 0.9
MIN_SHARED_SHARE = 0.5
# A labelled file is cut off if one of these last shares of its rows has too few frauds.
TAIL_SHARES, MAX_TAIL_RATIO, MIN_EXPECTED_FRAUD_COUNT = (0.2, 0.1, 0.05), 0.5, 30


def list_warnings(history: History, report_delay_s: float) -> list[str]:
    warnings = (
        _check_report_end(history) or _check_label_end(history),
        _check_sharing(history, report_delay_s),
    )
    return [f"Warning: {warning}" for warning in warnings if warning]


def _check_report_end(history: History) -> str | None:
    """The delays of the first half of the frauds predict how many later ones are still unknown."""
    if history.reports is None or history.report_end_s is None:
        return None
    times = history.transactions.event_times
    rows, first_indexes = np.unique(history.reports.rows, return_index=True)
    delays_s = history.reports.times[first_indexes] - times[rows]
    delays_s = np.sort(delays_s[: (len(rows) + 1) // 2])
    ages_s = history.report_end_s - times[history.test_start :]
    reported_share = delays_s.searchsorted(ages_s, "right").mean() / len(delays_s)
    if reported_share >= MIN_REPORTED_SHARE:
        return None
    end_s = history.report_end_s - np.quantile(delays_s, MIN_REPORTED_SHARE)
    return (
        f"the reports are cut off. About {1 - reported_share:.0%} of the test period's frauds are "
        "not reported yet and count as legitimate. Export later reports, or end the transactions "
        f"before {np.datetime64(int(end_s), 's').astype('datetime64[D]')}."
    )


def _check_label_end(history: History) -> str | None:
    labels = history.transactions.labels
    rate = labels[: history.test_start].mean()
    for share in TAIL_SHARES:
        tail = labels[int((1 - share) * len(labels)) :]
        if rate * len(tail) >= MIN_EXPECTED_FRAUD_COUNT and tail.mean() < MAX_TAIL_RATIO * rate:
            return (
                f"the labels may be cut off. The last {share:.0%} of the rows have a fraud rate of "
                f"{tail.mean():.3%}, against {rate:.3%} before the test period. Remove the rows "
                "whose frauds may not be reported yet."
            )
    return None


def _check_sharing(history: History, report_delay_s: float) -> str | None:
    if (reports := history.reports) is None:
        return None
    start_s = history.transactions.event_times[history.test_start]
    is_shared = reports.times[reports.rows < history.test_start] + report_delay_s < start_s
    if is_shared.sum() >= MIN_SHARED_SHARE * len(is_shared):
        return None
    return (
        f"the file is too short for its delays. Reports are shared {report_delay_s / DAY_S:.3g} "
        f"days after they are made, so only {is_shared.mean():.0%} of the earlier frauds reach the "
        "snapshot before the test period. Use a longer file, or a faster --report-feed."
    )
