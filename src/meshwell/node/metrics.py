"""Prometheus metrics."""

import os
import resource
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

import msgspec

from meshwell.core import LearnerState, LearnerStatus, PauseReason
from meshwell.node.counters import TransportCounters
from meshwell.node.exposition import Histogram, format_family, format_histograms
from meshwell.node.process_memory import read_memory_bytes
from meshwell.privacy import FENCED_OUTCOMES

# Observations are buffered, because with cold caches the first of a kind costs the most.
MAX_PENDING_COUNT = 32

# Each entry is (metric name without its prefix, source field, help text).
_STATUS_GAUGES = (
    ("round", "round", "Round of the published snapshot."),
    ("last_release_round", "last_release_round", "Last round in which parameters were sent."),
    ("epsilon_spent", "epsilon_spent", "Privacy cost of one transaction. It does not accumulate."),
    ("epsilon_cap", "epsilon_cap", "Declared privacy cap."),
    ("reachable_members", "reachable_member_count", "Members heard recently, with this one."),
    ("waiting_rows", "waiting_row_count", "Scheduled rows yet to be shared or skipped."),
    ("report_silence_seconds", "report_silence_s", "Time since a fraud report was scheduled."),
    ("members", "member_count", "Members in the alliance file."),
    ("alliance_version", "alliance_version", "Version of the alliance file in use."),
    ("wall_clock_error_seconds", "wall_clock_error_s", "Wall clock error against the alliance."),
    ("rollback_unresolved", "is_rollback_unresolved", "1 after a disk loss, until caught up."),
    ("ledger_failing", "is_ledger_failing", "1 if the last ledger write failed."),
    ("batch_log_failing", "is_batch_log_failing", "1 if the last batch log write failed."),
)
_STATUS_COUNTERS = (
    ("transactions", "transaction_count", "Acknowledged transactions, across restarts."),
    ("releases", "release_count", "Noised releases."),
)
_TRANSPORT_COUNTERS = (
    ("rounds", "round_count", "Rounds run."),
    ("on_time_rounds", "on_time_round_count", "Rounds completed within 100 ms of their deadline."),
    ("skipped_rounds", "skipped_round_count", "Rounds skipped because their time had passed."),
    ("sent_bytes", "sent_bytes", "Bytes sent to peers, with TLS."),
    ("received_bytes", "received_bytes", "Bytes received from peers, with TLS."),
    ("replaced_frames", "replaced_frame_count", "Frames dropped for a newer one on a slow link."),
    ("rejected_connections", "rejected_connection_count", "Failed inbound peer handshakes."),
    ("dropped_links", "dropped_link_count", "Links closed for a protocol violation."),
    ("reload_failures", "reload_failure_count", "Member or alliance files that were refused."),
)


class Metrics:
    def __init__(self) -> None:
        self._start_time_s = time.time()
        self._pending_requests: list[tuple[str, int, float]] = []
        self._pending_rounds: list[tuple[float, float]] = []
        self._request_counts: Counter[tuple[object, ...]] = Counter()  # by route and status
        self._request_durations = defaultdict[tuple[object, ...], Histogram](Histogram)
        self._round_lateness, self._round_durations = Histogram(), Histogram()

    def observe_request(self, route: str, status: int, duration_s: float) -> None:
        """`route` is a handler's name and never client input, so the label set is bounded."""
        self._pending_requests.append((route, status, duration_s))
        if len(self._pending_requests) >= MAX_PENDING_COUNT:
            self._flush_observations()

    def observe_round(self, lateness_s: float, duration_s: float) -> None:
        self._pending_rounds.append((lateness_s, duration_s))
        if len(self._pending_rounds) >= MAX_PENDING_COUNT:
            self._flush_observations()

    def _flush_observations(self) -> None:
        for route, status, duration_s in self._pending_requests:
            self._request_counts[route, status] += 1
            self._request_durations[route,].add_value(duration_s)
        for lateness_s, duration_s in self._pending_rounds:
            self._round_lateness.add_value(lateness_s)
            self._round_durations.add_value(duration_s)
        self._pending_requests, self._pending_rounds = [], []

    def render_text(
        self,
        status: LearnerStatus,
        counters: TransportCounters,
        has_settings_error: bool = False,
        certificate_expiry_s: float | None = None,
    ) -> bytes:
        self._flush_observations()
        families = [
            format_family(
                "counter",
                "meshwell_requests",
                "Member API requests.",
                ("route", "status"),
                self._request_counts,
            ),
            _format_gauge(
                "meshwell_settings_refused",
                "1 while the member file or the alliance file is not fully applied.",
                has_settings_error,
            ),
            _format_gauge(
                "meshwell_api_certificate_expiry_timestamp_seconds",
                "When the API's certificate chain in use expires.",
                certificate_expiry_s,
            ),
            _format_row_counts(status),
            _format_unshared_counts(status),
            *_format_fields(status, counters),
            *_format_derived_gauges(status),
            *self._format_histograms(),
            *_format_process_metrics(self._start_time_s),
        ]
        return "".join(families).encode()

    def _format_histograms(self) -> Iterator[str]:
        name, durations = "meshwell_request_duration_seconds", self._request_durations
        yield format_histograms(name, "API response time.", ("route",), durations)
        name, lateness = "meshwell_round_lateness_seconds", self._round_lateness
        yield format_histograms(name, "From deadline to sending.", (), {(): lateness})
        name = "meshwell_round_duration_seconds"
        yield format_histograms(name, "Time spent in a round.", (), {(): self._round_durations})


def _format_gauge(name: str, help_text: str, value: float | None) -> str:
    return format_family("gauge", name, help_text, (), {(): value})


def _format_process_metrics(start_time_s: float) -> Iterator[str]:
    """These have the names that Prometheus's client libraries use."""
    virtual_bytes, resident_bytes = read_memory_bytes()
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    yield _format_gauge("process_virtual_memory_bytes", "Virtual memory.", virtual_bytes)
    yield _format_gauge("process_resident_memory_bytes", "Resident memory.", resident_bytes)
    yield _format_gauge("process_start_time_seconds", "Unix time of the start.", start_time_s)
    yield _format_gauge("process_open_fds", "Open descriptors.", len(os.listdir("/proc/self/fd")))
    yield _format_gauge("process_max_fds", "Limit on descriptors.", max_descriptor_count)
    help_text = "User and system CPU time."
    yield format_family("counter", "process_cpu_seconds", help_text, (), {(): time.process_time()})


def _format_row_counts(status: LearnerStatus) -> str:
    return format_family(
        "counter",
        "meshwell_rows",
        "A row is scheduled, late, fenced or duplicate. A scheduled one is then shared or skipped. "
        "A row whose id came earlier with other features also counts as changed.",
        ("kind", "outcome"),
        {
            (kind, outcome): row_count
            for kind, counts in status.row_counts.items()
            for outcome, row_count in msgspec.structs.asdict(counts).items()
        },
    )


def _format_unshared_counts(status: LearnerStatus) -> str:
    values: dict[tuple[object, ...], int] = {}
    for kind, counts in status.row_counts.items():
        causes = dict.fromkeys(map(str, FENCED_OUTCOMES), 0) | status.fenced_counts.get(kind, {})
        # Local-only duplicates are already among the causes.
        duplicate_count = counts.fenced + counts.duplicate - sum(causes.values())
        causes |= {"late": counts.late, "duplicate": duplicate_count, "skipped": counts.skipped}
        values |= {(kind, cause): row_count for cause, row_count in causes.items()}
    help_text = "Rows that are never shared, by cause."
    return format_family("counter", "meshwell_unshared_rows", help_text, ("kind", "cause"), values)


def _format_fields(status: LearnerStatus, counters: TransportCounters) -> Iterator[str]:
    for name, field_name, help_text in _STATUS_GAUGES:
        yield _format_gauge(f"meshwell_{name}", help_text, getattr(status, field_name))
    for source, definitions in ((status, _STATUS_COUNTERS), (counters, _TRANSPORT_COUNTERS)):
        for name, field_name, help_text in definitions:
            value = getattr(source, field_name)
            yield format_family("counter", f"meshwell_{name}", help_text, (), {(): value})


def _format_derived_gauges(status: LearnerStatus) -> Iterator[str]:
    yield _format_gauge("meshwell_neighbors", "Current neighbors.", len(status.neighbors))
    yield _format_gauge(
        "meshwell_fenced_producers",
        "Producers whose last batch had fenced rows.",
        len(status.fenced_producers),
    )
    yield _format_labelled_gauge(
        "meshwell_state",
        "1 for the learner's current state.",
        "state",
        {state.value: state == status.state for state in LearnerState},
    )
    yield _format_labelled_gauge(
        "meshwell_sharing_paused",
        "1 for the reason why rows that fall due now are not shared.",
        "reason",
        {reason.value: reason is status.pause_reason for reason in PauseReason},
    )
    yield _format_labelled_gauge(
        "meshwell_share_delay_seconds", "The share_delay_s setting.", "kind", status.share_delay_s
    )
    yield _format_labelled_gauge(
        "meshwell_max_lateness_seconds", "Lateness of recent rows.", "kind", status.max_lateness_s
    )
    yield _format_labelled_gauge(
        "meshwell_neighbor_down",
        "1 for a member that would be a neighbor, but is unreachable or shares nothing.",
        "neighbor",
        dict.fromkeys(status.down_neighbor_ids, 1),
    )
    yield _format_labelled_gauge(
        "meshwell_neighbor_limited",
        "1 while the neighbor's influence is being limited.",
        "neighbor",
        {neighbor.id: neighbor.is_limited for neighbor in status.neighbors},
    )
    yield _format_labelled_gauge(
        "meshwell_neighbor_limited_share",
        "The share of the neighbor's parameters that mixing rejects.",
        "neighbor",
        {neighbor.id: neighbor.limited_share for neighbor in status.neighbors},
    )
    yield _format_labelled_gauge(
        "meshwell_log_loss",
        "Mean log loss on recent rows, before training on them.",
        "model",
        {
            "local": status.local_loss,
            "snapshot": status.snapshot_loss,
            "alone": status.alone_loss,
            "base_rate": status.base_rate_loss,
        },
    )


def _format_labelled_gauge(
    name: str, help_text: str, label: str, values: Mapping[str, float | None]
) -> str:
    samples: dict[tuple[object, ...], float | None] = {(key,): values[key] for key in values}
    return format_family("gauge", name, help_text, (label,), samples)
