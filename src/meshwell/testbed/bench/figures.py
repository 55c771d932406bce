"""Cost and latency figures of a recorded run. A figure without any sample is None."""

import itertools
from collections.abc import Iterable, Sequence

import numpy as np

from meshwell.testbed.bench.member_record import MemberRecord
from meshwell.testbed.bench.settings import ROUND_INTERVAL_S, Run
from meshwell.testbed.records import BatchEvent, Table

# Requests due this long after a fault has ended still count as during it.
RECOVERY_TIME_S = 5.0
BYTES_PER_MB = 1e6

Figures = dict[str, float | None]


def compute_figures(run: Run, records: Sequence[MemberRecord]) -> Figures:
    """CPU and round figures leave out killed and paused members, unless those are all."""
    undisturbed = [record for record in records if not record.is_disturbed] or records
    scoring = [record for record in undisturbed if len(record.scores)]
    training = [record for record in undisturbed if not len(record.scores)] or undisturbed
    acknowledged = [record.select_batches(BatchEvent.ACKNOWLEDGED) for record in records]
    row_count = sum(int(table["row_count"].sum()) for table in acknowledged)
    scores = [record.scores for record in scoring]
    initial_starts = [record.starts[0] for record in records if record.starts]
    return {
        "cpu_ms_per_round": _compute_cpu_ms_per_round(training),
        "scoring_cpu_ms_per_round": _compute_cpu_ms_per_round(scoring),
        **_compute_round_figures(undisturbed),
        "ack_p50_ms": _compute_latency_ms(acknowledged, 0.5),
        "ack_p99_ms": _compute_latency_ms(acknowledged, 0.99),
        "send_lag_p99_ms": _compute_latency_ms(map(_list_sends, undisturbed), 0.99),
        "survivor_ack_p99_ms": _compute_latency_ms(_select_survivor_batches(records), 0.99),
        "restart_ack_max_s": max(_list_restart_ack_times(records), default=None),
        "score_p99_ms": _compute_latency_ms(scores, 0.99),
        "failed_score_count": sum(int((~table["is_answered"]).sum()) for table in scores),
        **_compute_memory_figures(undisturbed),
        "start_s": max(
            (start.ready_time_s - start.time_s for start in initial_starts if start.ready_time_s),
            default=None,
        ),
        "transaction_count": row_count,
        "transactions_per_s": row_count / (run.settings.round_count * ROUND_INTERVAL_S),
        "retry_count": sum(int(table["retry_count"].sum()) for table in acknowledged),
        "epsilon_spent_max": max(
            (item.status.epsilon_spent for record in records for item in record.observations),
            default=None,
        ),
    }


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_cpu_ms_per_round(records: Sequence[MemberRecord]) -> float | None:
    cpu_s = elapsed_s = 0.0
    for record in records:
        for earlier, later in itertools.pairwise(record.cpu_samples):
            if earlier.pid == later.pid:
                cpu_s += later.cpu_s - earlier.cpu_s
                elapsed_s += later.time_s - earlier.time_s
    return _compute_ratio(1_000 * cpu_s, elapsed_s / ROUND_INTERVAL_S)


def _compute_round_figures(records: Sequence[MemberRecord]) -> Figures:
    """A skipped round is a late round. Counters restart from zero with the process."""
    round_count = on_time_count = sent_bytes = 0
    for record in records:
        for earlier, later in itertools.pairwise(record.observations):
            if any(
                earlier.request_time_s < s.time_s < later.response_time_s for s in record.starts
            ):
                continue
            before, after = earlier.status.transport, later.status.transport
            round_count += after.round_count - before.round_count
            round_count += after.skipped_round_count - before.skipped_round_count
            on_time_count += after.on_time_round_count - before.on_time_round_count
            sent_bytes += after.sent_bytes - before.sent_bytes
    return {
        "rounds_on_time": _compute_ratio(on_time_count, round_count),
        "sent_bytes_per_round": _compute_ratio(sent_bytes, round_count),
    }


def _compute_latency_ms(tables: Iterable[Table], quantile: float) -> float | None:
    latencies_s = np.concatenate([[], *(table["time_s"] - table["due_s"] for table in tables)])
    return float(1_000 * np.quantile(latencies_s, quantile)) if len(latencies_s) else None


def _list_sends(record: MemberRecord) -> Table:
    """Return the sends, each due no earlier than the previous event: its producer was busy."""
    batches = record.batches.copy()
    batches["due_s"][1:] = np.maximum(batches["due_s"][1:], batches["time_s"][:-1])
    sends: Table = batches[batches["event"] == BatchEvent.SENT]
    return sends


def _select_survivor_batches(records: Sequence[MemberRecord]) -> Iterable[Table]:
    """Yield the undisturbed members' batches that were due while any member had a fault."""
    faults = {fault for record in records for fault in record.faults}
    for record in records:
        if not record.is_disturbed:
            batches = record.select_batches(BatchEvent.ACKNOWLEDGED)
            is_selected = np.zeros(len(batches), bool)
            for fault in faults:
                end_time_s = (fault.end_time_s or np.inf) + RECOVERY_TIME_S
                due_s = batches["due_s"]
                is_selected |= (due_s >= fault.start_time_s) & (due_s <= end_time_s)
            yield batches[is_selected]


def _list_restart_ack_times(records: Sequence[MemberRecord]) -> Iterable[float]:
    """Yield the time from each restart to the next acknowledgement, with the client's backoff."""
    for record in records:
        times_s = record.select_batches(BatchEvent.ACKNOWLEDGED)["time_s"]
        start_times_s = [start.time_s for start in record.starts[1:]]
        for start_s, next_start_s in itertools.pairwise([*start_times_s, np.inf]):
            later_times_s = times_s[(times_s > start_s) & (times_s < next_start_s)]
            if len(later_times_s):
                yield float(later_times_s[0] - start_s)


def _compute_memory_figures(records: Sequence[MemberRecord]) -> Figures:
    """Growth compares the end of the run with the end of its first third."""
    samples = [record.memory_samples for record in records if record.memory_samples]
    growths = [items[-1].pss_bytes - items[0].pss_bytes for items in samples]
    return {
        "pss_mb": _compute_ratio(
            sum(items[-1].pss_bytes for items in samples) / BYTES_PER_MB, len(samples)
        ),
        "pss_growth_max_mb": max(growths) / BYTES_PER_MB if growths else None,
        "descriptor_count_max": max(
            (items[-1].descriptor_count for items in samples), default=None
        ),
    }
