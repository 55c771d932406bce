"""Prometheus metrics."""

from collections import Counter
from collections.abc import Iterator, Mapping
from functools import cache, partial

import msgspec
from prometheus_client import Histogram, ProcessCollector, disable_created_metrics, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from meshwell.core import LearnerState, LearnerStatus, PauseReason
from meshwell.node.counters import TransportCounters
from meshwell.node.quality_report import QualityReport
from meshwell.privacy import FENCED_OUTCOMES

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
BUCKET_BOUNDS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 2.0)
# Observations are buffered: with cold caches, the first histogram call costs up to 60 us.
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
    ("unmatched_reports", "unmatched_report_count", "Reports that wait for their transactions."),
    ("members", "member_count", "Members in the alliance file."),
    ("alliance_version", "alliance_version", "Version of the alliance file in use."),
    ("wall_clock_error_seconds", "wall_clock_error_s", "Wall clock error against the alliance."),
    ("rollback_unresolved", "is_rollback_unresolved", "1 after a disk loss, until caught up."),
    ("ledger_failing", "is_ledger_failing", "1 if the last ledger write failed."),
    ("batch_log_failing", "is_batch_log_failing", "1 if a batch log write or a refit failed."),
)
_STATUS_COUNTERS = (
    ("transactions", "transaction_count", "Acknowledged transactions, across restarts."),
    ("fraud_reports", "fraud_report_count", "Joined reports and retractions, across restarts."),
    ("discarded_rows", "discarded_row_count", "Shared rows whose open windows were discarded."),
    ("releases", "release_count", "Noised releases."),
)
_QUALITY_GAUGES = (
    ("rows", "row_count", "Evaluated rows whose labels have matured."),
    ("frauds", "fraud_count", "Frauds among the evaluated rows."),
    ("threshold", "threshold", "Score from which at most 1% of the rows are alerts."),
    ("precision", "precision", "Share of the alerts that were frauds."),
    ("recall", "recall", "Share of the frauds that were alerts."),
    ("average_precision", "average_precision", "Mean precision at the scores of the frauds."),
    ("mean_score", "mean_score", "Equal to the fraud rate if scores are calibrated."),
    ("fraud_rate", "fraud_rate", "Share of the evaluated rows that were frauds."),
    ("end_timestamp_seconds", "end_s", "End of the window, by the time of its transactions."),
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


class _Scrape(Collector):
    def __init__(self, families: list[Metric]) -> None:
        self._families = families

    def collect(self) -> list[Metric]:
        return self._families


class Metrics:
    def __init__(self) -> None:
        disable_created_metrics()  # type: ignore[no-untyped-call]
        create_histogram = partial(
            Histogram, namespace="meshwell", unit="seconds", buckets=BUCKET_BOUNDS_S, registry=None
        )
        self._pending_requests: list[tuple[str, int, float]] = []
        self._pending_rounds: list[tuple[float, float]] = []
        self._request_counts: Counter[tuple[str, int]] = Counter()
        request_durations = create_histogram("request_duration", "API response time.", ["route"])
        self._get_route_durations = cache(request_durations.labels)
        self._round_lateness = create_histogram("round_lateness", "From deadline to sending.")
        self._round_durations = create_histogram("round_duration", "Time spent in a round.")
        self._collectors: list[Collector] = [
            request_durations,
            self._round_lateness,
            self._round_durations,
            ProcessCollector(registry=None),
        ]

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
            self._get_route_durations(route).observe(duration_s)
        for lateness_s, duration_s in self._pending_rounds:
            self._round_lateness.observe(lateness_s)
            self._round_durations.observe(duration_s)
        self._pending_requests, self._pending_rounds = [], []

    def render_text(
        self,
        status: LearnerStatus,
        counters: TransportCounters,
        has_settings_error: bool = False,
        certificate_expiry_s: float | None = None,
        quality: QualityReport | None = None,
    ) -> bytes:
        self._flush_observations()
        requests = CounterMetricFamily(
            "meshwell_requests", "Member API requests.", labels=["route", "status"]
        )
        for (route, status_code), request_count in self._request_counts.items():
            requests.add_metric([route, str(status_code)], request_count)
        families = [
            requests,
            GaugeMetricFamily(
                "meshwell_settings_refused",
                "1 while the member file or the alliance file is not fully applied.",
                has_settings_error,
            ),
            GaugeMetricFamily(
                "meshwell_api_certificate_expiry_timestamp_seconds",
                "When the API's certificate chain in use expires.",
                certificate_expiry_s,
            ),
            _collect_row_counts(status),
            _collect_unshared_counts(status),
            *_collect_fields(status, counters),
            *_collect_derived_gauges(status),
            *(_collect_quality(quality) if quality else ()),
            *(family for collector in self._collectors for family in collector.collect()),
        ]
        return generate_latest(_Scrape(families))


def _collect_row_counts(status: LearnerStatus) -> Metric:
    family = CounterMetricFamily(
        "meshwell_rows",
        "A row is scheduled, late, fenced or duplicate. A scheduled one is then shared or skipped. "
        "A row whose id came earlier with other features also counts as changed.",
        labels=["kind", "outcome"],
    )
    for kind, counts in status.row_counts.items():
        for outcome, row_count in msgspec.structs.asdict(counts).items():
            family.add_metric([kind, outcome], row_count)
    return family


def _collect_unshared_counts(status: LearnerStatus) -> Metric:
    family = CounterMetricFamily(
        "meshwell_unshared_rows", "Rows that are never shared, by cause.", labels=["kind", "cause"]
    )
    for kind, counts in status.row_counts.items():
        causes = dict.fromkeys(map(str, FENCED_OUTCOMES), 0) | status.fenced_counts.get(kind, {})
        # Local-only duplicates are already among the causes.
        duplicate_count = counts.fenced + counts.duplicate - sum(causes.values())
        causes |= {"late": counts.late, "duplicate": duplicate_count, "skipped": counts.skipped}
        for cause, row_count in causes.items():
            family.add_metric([kind, cause], row_count)
    return family


def _collect_fields(status: LearnerStatus, counters: TransportCounters) -> Iterator[Metric]:
    for family_type, source, definitions in (
        (GaugeMetricFamily, status, _STATUS_GAUGES),
        (CounterMetricFamily, status, _STATUS_COUNTERS),
        (CounterMetricFamily, counters, _TRANSPORT_COUNTERS),
    ):
        for name, field_name, help_text in definitions:
            if (value := getattr(source, field_name)) is not None:
                yield family_type(f"meshwell_{name}", help_text, value)


def _collect_derived_gauges(status: LearnerStatus) -> Iterator[Metric]:
    neighbor_count = sum(not neighbor.is_muted for neighbor in status.neighbors)
    yield GaugeMetricFamily("meshwell_neighbors", "Neighbors that are not muted.", neighbor_count)
    yield GaugeMetricFamily(
        "meshwell_fenced_producers",
        "Producers whose last batch had fenced rows.",
        len(status.fenced_producers),
    )
    yield _create_labelled_gauge(
        "meshwell_state",
        "1 for the learner's current state.",
        "state",
        {state.value: state == status.state for state in LearnerState},
    )
    yield _create_labelled_gauge(
        "meshwell_sharing_paused",
        "1 for the reason why rows that fall due now are not shared.",
        "reason",
        {reason.value: reason is status.pause_reason for reason in PauseReason},
    )
    yield _create_labelled_gauge(
        "meshwell_share_delay_seconds", "The share_delay_s setting.", "kind", status.share_delay_s
    )
    yield _create_labelled_gauge(
        "meshwell_max_lateness_seconds", "Lateness of recent rows.", "kind", status.max_lateness_s
    )
    yield _create_labelled_gauge(
        "meshwell_delayed_row_share",
        "The share of recent scheduled rows that needed a later instant.",
        "kind",
        {kind: rows.delayed_share for kind, rows in status.recent_rows.items()},
    )
    yield _create_labelled_gauge(
        "meshwell_neighbor_down",
        "1 for a member that would be a neighbor, but is unreachable or shares nothing.",
        "neighbor",
        dict.fromkeys(status.down_neighbor_ids, 1),
    )
    yield _create_labelled_gauge(
        "meshwell_neighbor_limited",
        "1 while the neighbor's influence is being limited.",
        "neighbor",
        {neighbor.id: neighbor.is_limited for neighbor in status.neighbors},
    )
    yield _create_labelled_gauge(
        "meshwell_neighbor_muted",
        "1 while the neighbor's releases are ignored.",
        "neighbor",
        {neighbor.id: neighbor.is_muted for neighbor in status.neighbors},
    )
    yield _create_labelled_gauge(
        "meshwell_neighbor_limited_share",
        "The share of the neighbor's parameters that mixing rejects.",
        "neighbor",
        {neighbor.id: neighbor.limited_share for neighbor in status.neighbors},
    )
    yield _create_labelled_gauge(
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


def _collect_quality(report: QualityReport) -> Iterator[Metric]:
    windows = {"recent": report.recent, "previous": report.previous}
    for name, key, help_text in _QUALITY_GAUGES:
        values = {label: getattr(window, key, None) for label, window in windows.items()}
        yield _create_labelled_gauge(f"meshwell_quality_{name}", help_text, "window", values)
    trends = {name: name == report.trend for name in ("better", "worse", "unchanged")}
    help_text = "1 for the change of the recall from the previous to the recent window."
    yield _create_labelled_gauge("meshwell_quality_trend", help_text, "trend", trends)
    help_text = "Recent rows that were not evaluated, for lack of time or of a model."
    count = report.unevaluated_row_count
    yield CounterMetricFamily("meshwell_quality_unevaluated_rows", help_text, count)


def _create_labelled_gauge(
    name: str, help_text: str, label: str, values: Mapping[str, float | None]
) -> Metric:
    family = GaugeMetricFamily(name, help_text, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family
