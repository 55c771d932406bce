"""Cost and latency figures of a recorded run. A figure without any sample is None."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell_testbed import records
from meshwell_testbed.bench.settings import Run
from meshwell_testbed.faults import LinkFault, select_faults

# Requests due this long after a fault has ended still count as during it.
RECOVERY_TIME_S = 5.0
WINDOW_S = 10.0
MAX_WINDOW_START_AFTER_HEAL_S = 60.0
BYTES_PER_MB = 1e6

Figures = dict[str, float | None]


class MemberCosts(msgspec.Struct, frozen=True):
    """What one member's entries say about cost. Durations in `bytes` are float16 seconds."""

    faults: list[records.FaultEnded]
    memory: list[records.MemorySampled]
    totals: dict[str, int]
    start_s: float | None
    restart_ack_times_s: list[float]
    due_steps_ms: list[int]  # Their running sum is the due time of each acknowledged batch.
    ack_latencies: bytes
    send_lags: bytes  # sorted, which compresses better
    score_latencies: bytes
    score_due_steps_ms: list[int]
    step_cpu_s: list[tuple[float, ...]] = []  # as in `StepsSampled`

    @property
    def is_disturbed(self) -> bool:
        return self.totals["starts"] > 1 or any(fault.is_process_fault for fault in self.faults)

    @property
    def acknowledgements(self) -> Float64Array:
        """Rows of a due time and a latency."""
        return _decode_requests(self.due_steps_ms, self.ack_latencies)


def summarize_costs(entries: Sequence[records.Entry]) -> MemberCosts:
    totals, start_s, start_time_s, ack_time_s = _sum_counters(entries), None, 0.0, 0.0
    sent_due_times_s, score_due_times_ms = [0.0], [0]
    restart_times_s, due_times_ms, latencies_s, lags_s, score_latencies_s = [], [0], [], [], []
    totals["starts"] = 0
    for entry in entries:
        match entry:
            case records.BatchSent():
                sent_due_times_s = [entry.due_s, *entry.merged_due_times_s]
                # The producer is busy until the previous acknowledgement.
                lags_s.append(entry.time_s - max(entry.due_s, ack_time_s))
            case records.BatchAcknowledged():
                if totals["starts"] > 1 and ack_time_s < start_time_s:
                    restart_times_s.append(entry.time_s - start_time_s)
                ack_time_s = entry.time_s
                due_times_ms += [round(1_000 * due_s) for due_s in sent_due_times_s]
                latencies_s += [ack_time_s - due_s for due_s in sent_due_times_s]
                totals["retries"] += entry.retry_count
            case records.ScoreReturned():
                score_latencies_s.append(entry.time_s - entry.due_s)
                score_due_times_ms.append(round(1_000 * entry.due_s))
                totals["failed_scores"] += not entry.is_answered
            case records.ProcessStarted():
                start_time_s = entry.time_s
                totals["starts"] += 1
            case records.ProcessReady() if start_s is None:
                start_s = entry.time_s - start_time_s
    return MemberCosts(
        [entry for entry in entries if isinstance(entry, records.FaultEnded)],
        [entry for entry in entries if isinstance(entry, records.MemorySampled)],
        dict(totals),
        start_s,
        restart_times_s,
        np.diff(due_times_ms).tolist(),
        _encode_durations(latencies_s),
        _encode_durations(sorted(lags_s)),
        _encode_durations(score_latencies_s),
        np.diff(score_due_times_ms).tolist(),
        [entry.cpu_s for entry in entries if isinstance(entry, records.StepsSampled)],
    )


def _sum_counters(entries: Sequence[records.Entry]) -> Counter[str]:
    """Sum the increments between the samples of each process."""
    totals: Counter[str] = Counter()
    previous: dict[str, int] = {}
    for entry in entries:
        match entry:
            case records.CpuSampled():
                values = {"cpu_us": int(1e6 * entry.cpu_s), "time_us": int(1e6 * entry.time_s)}
                values["written"] = entry.device_bytes
            case records.StatusReceived():
                values = msgspec.structs.asdict(entry.status.transport)
            case records.ProcessStarted():
                values = previous = {}
            case _:
                continue
        totals.update({key: n - previous.get(key, n) for key, n in values.items()})
        previous = previous | values
    return totals


def compute_figures(run: Run, members: Sequence[MemberCosts]) -> Figures:
    """CPU, round and memory figures leave out killed and paused members, unless those are all."""
    undisturbed = [member for member in members if not member.is_disturbed] or members
    scoring = [member for member in undisturbed if member.score_latencies]
    training = [member for member in undisturbed if not member.score_latencies] or undisturbed
    latencies_s = _decode_durations(member.ack_latencies for member in members)
    requests = np.concatenate([member.acknowledgements for member in undisturbed])
    scores = [_decode_requests(m.score_due_steps_ms, m.score_latencies) for m in undisturbed]
    restart_times_s = [time_s for member in members for time_s in member.restart_ack_times_s]
    totals = _sum_totals(undisturbed)
    round_count = totals["round_count"] + totals["skipped_round_count"]  # Skipped is late.
    return {
        "cpu_ms_per_round": _compute_per_round(run, training, "cpu_us", 1e-3),
        "scoring_cpu_ms_per_round": _compute_per_round(run, scoring, "cpu_us", 1e-3),
        **_compute_step_figures(training),
        "written_bytes_per_round": _compute_per_round(run, undisturbed, "written") or None,
        "rounds_on_time": _compute_ratio(totals["on_time_round_count"], round_count),
        "sent_bytes_per_round": _compute_ratio(totals["sent_bytes"], round_count),
        "ack_p50_ms": _compute_latency_ms(latencies_s, 0.5),
        "ack_p99_ms": _compute_latency_ms(latencies_s),
        "send_lag_p99_ms": _compute_latency_ms(_decode_durations(m.send_lags for m in undisturbed)),
        "survivor_ack_p99_ms": _compute_latency_ms(_select_survivor_latencies(members, requests)),
        **_compute_window_figures(run, requests),
        "restart_ack_median_s": statistics.median(restart_times_s) if restart_times_s else None,
        "restart_ack_max_s": max(restart_times_s, default=None),
        "score_p99_ms": _compute_latency_ms(_decode_durations(m.score_latencies for m in scoring)),
        "worst_10s_score_p99_ms": max(_list_window_p99s_ms(run, np.concatenate(scores))) or None,
        "failed_score_count": totals["failed_scores"],
        **_compute_memory_figures([member.memory for member in undisturbed if member.memory]),
        "start_s": max((member.start_s for member in members if member.start_s), default=None),
        "retry_count": _sum_totals(members)["retries"],
    }


def _encode_durations(durations_s: Sequence[float]) -> bytes:
    return np.array(durations_s, "<f2").tobytes()


def _decode_durations(parts: Iterable[bytes]) -> Float64Array:
    return np.frombuffer(b"".join(parts), "<f2").astype(np.float64)


def _decode_requests(due_steps_ms: Sequence[int], latencies: bytes) -> Float64Array:
    return np.column_stack([np.cumsum(due_steps_ms) / 1_000, _decode_durations([latencies])])


def _sum_totals(members: Sequence[MemberCosts]) -> Counter[str]:
    return sum((Counter(member.totals) for member in members), Counter())


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_per_round(
    run: Run, members: Sequence[MemberCosts], key: str, scale: float = 1.0
) -> float | None:
    totals, interval_us = _sum_totals(members), 1e6 * run.settings.schedule.round_interval_s
    return _compute_ratio(scale * interval_us * totals[key], totals["time_us"])


def _compute_step_figures(members: Sequence[MemberCosts]) -> Figures:
    if not (samples := [sample for member in members for sample in member.step_cpu_s]):
        return {"peak_step_cpu_ratio": None}
    steps_ms = (1_000 * np.mean(samples, axis=0)).tolist()
    return {
        **{f"step_{step}_cpu_ms": cpu_ms for step, cpu_ms in enumerate(steps_ms)},
        "peak_step_cpu_ratio": _compute_ratio(max(steps_ms), statistics.mean(steps_ms)),
    }


def _compute_latency_ms(latencies_s: Float64Array, quantile: float = 0.99) -> float | None:
    return float(1_000 * np.quantile(latencies_s, quantile)) if len(latencies_s) else None


def _select_survivor_latencies(
    members: Sequence[MemberCosts], requests: Float64Array
) -> Float64Array:
    """Of the undisturbed members' `requests`, select those due while any member had a fault."""
    due_s, is_selected = requests[:, 0], np.zeros(len(requests), bool)
    if not all(member.is_disturbed for member in members):
        for fault in {fault for member in members for fault in member.faults}:
            is_selected |= (due_s >= fault.start_time_s) & (due_s <= fault.time_s + RECOVERY_TIME_S)
    return np.extract(is_selected, requests[:, 1])


def _list_window_p99s_ms(run: Run, requests: Float64Array) -> list[float]:
    """Return the 99th percentile of the WINDOW_S from each second after genesis."""
    requests = requests[requests[:, 0].argsort()]
    end_time_s = run.get_round_time(run.settings.round_count)
    starts_s = np.arange(run.genesis_time_s, max(end_time_s - WINDOW_S, run.genesis_time_s) + 1)
    bounds = np.searchsorted(requests[:, 0], [starts_s, starts_s + WINDOW_S]).T
    return [_compute_latency_ms(requests[a:b, 1]) or 0.0 for a, b in bounds]


def _compute_window_figures(run: Run, requests: Float64Array) -> Figures:
    """Return the worst window's percentile, in the whole run and after a heal."""
    latencies_ms = np.array(_list_window_p99s_ms(run, requests))
    starts_s = run.genesis_time_s + np.arange(len(latencies_ms))
    plan = run.settings.create_plan()
    heal_rounds = [f.end_round for f in select_faults(plan.faults, LinkFault) if f.end_round]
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
