"""Cost and latency figures of a recorded run. A figure without any sample is None."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell.testbed import records
from meshwell.testbed.bench.settings import Run
from meshwell.testbed.faults import LinkFault, select_faults

# Requests due this long after a fault has ended still count as during it.
RECOVERY_TIME_S = 5.0
WINDOW_S = 10.0
MAX_WINDOW_START_AFTER_HEAL_S = 60.0
BYTES_PER_MB = 1e6

Figures = dict[str, float | None]


class MemberCosts:
    """What one member's entries say about cost. Request arrays have rows of (due, done) times."""

    def __init__(self, entries: Sequence[records.Entry]) -> None:
        self.faults = [entry for entry in entries if isinstance(entry, records.FaultEnded)]
        self.memory = [entry for entry in entries if isinstance(entry, records.MemorySampled)]
        scores = [entry for entry in entries if isinstance(entry, records.ScoreReturned)]
        self.scores = _create_requests([(entry.due_s, entry.time_s) for entry in scores])
        self.totals: Counter[str] = Counter(failed_scores=sum(not s.is_answered for s in scores))
        self.restart_ack_times_s: list[float] = []
        self.start_s: float | None = None
        self._read_requests(entries)
        self._read_counters(entries)
        self.is_disturbed = self.totals["starts"] > 1 or any(
            fault.is_process_fault for fault in self.faults
        )

    def _read_requests(self, entries: Sequence[records.Entry]) -> None:
        sends, acknowledgements = [], [(0.0, 0.0)]
        due_s = start_time_s = 0.0
        for entry in entries:
            match entry:
                case records.BatchSent():
                    due_s = entry.due_s
                    # The producer is busy until the previous acknowledgement.
                    sends.append((max(due_s, acknowledgements[-1][1]), entry.time_s))
                case records.BatchAcknowledged():
                    if self.totals["starts"] > 1 and acknowledgements[-1][1] < start_time_s:
                        self.restart_ack_times_s.append(entry.time_s - start_time_s)
                    acknowledgements.append((due_s, entry.time_s))
                    self.totals["retries"] += entry.retry_count
                case records.ProcessStarted():
                    start_time_s = entry.time_s
                    self.totals["starts"] += 1
                case records.ProcessReady() if self.start_s is None:
                    self.start_s = entry.time_s - start_time_s
        self.sends = _create_requests(sends)
        self.acknowledgements = _create_requests(acknowledgements[1:])

    def _read_counters(self, entries: Sequence[records.Entry]) -> None:
        """Sum the increments between the samples of each process."""
        previous: dict[str, int] = {}
        for entry in entries:
            match entry:
                case records.CpuSampled():
                    values = {"cpu_us": int(1e6 * entry.cpu_s), "time_us": int(1e6 * entry.time_s)}
                case records.StatusReceived():
                    values = msgspec.structs.asdict(entry.status.transport)
                case records.ProcessStarted():
                    values = previous = {}
                case _:
                    continue
            self.totals.update({key: n - previous.get(key, n) for key, n in values.items()})
            previous = previous | values


def compute_figures(run: Run, members: Sequence[MemberCosts]) -> Figures:
    """CPU, round and memory figures leave out killed and paused members, unless those are all."""
    undisturbed = [member for member in members if not member.is_disturbed] or members
    scoring = [member for member in undisturbed if len(member.scores)]
    training = [member for member in undisturbed if not len(member.scores)] or undisturbed
    acknowledgements = _join_requests(member.acknowledgements for member in members)
    restart_times_s = [time_s for member in members for time_s in member.restart_ack_times_s]
    totals = _sum_totals(undisturbed)
    round_count = totals["round_count"] + totals["skipped_round_count"]  # Skipped is late.
    return {
        "cpu_ms_per_round": _compute_cpu_ms_per_round(run, training),
        "scoring_cpu_ms_per_round": _compute_cpu_ms_per_round(run, scoring),
        "rounds_on_time": _compute_ratio(totals["on_time_round_count"], round_count),
        "sent_bytes_per_round": _compute_ratio(totals["sent_bytes"], round_count),
        "ack_p50_ms": _compute_latency_ms(acknowledgements, 0.5),
        "ack_p99_ms": _compute_latency_ms(acknowledgements),
        "send_lag_p99_ms": _compute_latency_ms(_join_requests(m.sends for m in undisturbed)),
        "survivor_ack_p99_ms": _compute_latency_ms(_select_survivor_requests(members)),
        **_compute_window_figures(run, _join_requests(m.acknowledgements for m in undisturbed)),
        "restart_ack_median_s": statistics.median(restart_times_s) if restart_times_s else None,
        "restart_ack_max_s": max(restart_times_s, default=None),
        "score_p99_ms": _compute_latency_ms(_join_requests(member.scores for member in scoring)),
        "failed_score_count": totals["failed_scores"],
        **_compute_memory_figures([member.memory for member in undisturbed if member.memory]),
        "start_s": max((member.start_s for member in members if member.start_s), default=None),
        "retry_count": _sum_totals(members)["retries"],
    }


def _create_requests(pairs: Sequence[tuple[float, float]]) -> Float64Array:
    return np.array(pairs, np.float64).reshape(-1, 2)


def _join_requests(arrays: Iterable[Float64Array]) -> Float64Array:
    return np.concatenate([_create_requests([]), *arrays])


def _sum_totals(members: Sequence[MemberCosts]) -> Counter[str]:
    return sum((member.totals for member in members), Counter())


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_cpu_ms_per_round(run: Run, members: Sequence[MemberCosts]) -> float | None:
    totals, interval_ms = _sum_totals(members), 1_000 * run.settings.schedule.round_interval_s
    return _compute_ratio(interval_ms * totals["cpu_us"], totals["time_us"])


def _compute_latency_ms(requests: Float64Array, quantile: float = 0.99) -> float | None:
    return float(1_000 * np.quantile(np.diff(requests), quantile)) if len(requests) else None


def _select_survivor_requests(members: Sequence[MemberCosts]) -> Float64Array:
    """Return the undisturbed members' batches that were due while any member had a fault."""
    requests = _join_requests(item.acknowledgements for item in members if not item.is_disturbed)
    due_s, is_selected = requests[:, 0], np.zeros(len(requests), bool)
    for fault in {fault for member in members for fault in member.faults}:
        is_selected |= (due_s >= fault.start_time_s) & (due_s <= fault.time_s + RECOVERY_TIME_S)
    return requests[is_selected]


def _compute_window_figures(run: Run, requests: Float64Array) -> Figures:
    """Return the 99th percentile of the worst WINDOW_S, in the whole run and after a heal."""
    requests = requests[requests[:, 0].argsort()]
    end_time_s = run.get_round_time(run.settings.round_count)
    starts_s = np.arange(run.genesis_time_s, max(end_time_s - WINDOW_S, run.genesis_time_s) + 1)
    bounds = np.searchsorted(requests[:, 0], [starts_s, starts_s + WINDOW_S]).T
    latencies_ms = np.array([_compute_latency_ms(requests[a:b]) or 0.0 for a, b in bounds])
    plan = run.settings.create_plan()
    heal_rounds = [f.end_round for f in select_faults(plan.faults, LinkFault) if f.end_round]
    if plan.heal_round and not plan.faults:
        heal_rounds = [plan.heal_round]
    is_after_heal = np.zeros(len(starts_s), bool)
    for heal_round in heal_rounds:
        offsets_s = starts_s - run.get_round_time(heal_round)
        is_after_heal |= (offsets_s > -1) & (offsets_s <= MAX_WINDOW_START_AFTER_HEAL_S)
    return {
        "worst_10s_ack_p99_ms": float(latencies_ms.max()),
        "worst_10s_start_s": int(latencies_ms.argmax()),
        "heal_ack_p99_ms": max(latencies_ms[is_after_heal].tolist(), default=None),
    }


def _compute_memory_figures(samples: Sequence[Sequence[records.MemorySampled]]) -> Figures:
    """Growth compares the end of the run with the end of its first third."""
    growths = [items[-1].pss_bytes - items[0].pss_bytes for items in samples]
    total_mb = sum(items[-1].pss_bytes for items in samples) / BYTES_PER_MB
    return {
        "pss_mb": _compute_ratio(total_mb, len(samples)),
        "pss_growth_max_mb": max(growths) / BYTES_PER_MB if growths else None,
        "descriptor_count_max": max((s[-1].descriptor_count for s in samples), default=None),
    }
