"""Prometheus metrics. Observations update plain integers; the library only formats a scrape."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate

from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from meshwell.core import LearnerState, LearnerStatus
from meshwell.node.counters import TransportCounters

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
BUCKET_BOUNDS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 2.0, math.inf)
OBSERVATIONS_PER_BATCH = 64

# Each entry is (metric name without its prefix, source field, help text).
_STATUS_GAUGES = (
    ("round", "round", "Round of the published snapshot."),
    ("last_release_round", "last_release_round", "Last round in which parameters were sent."),
    ("epsilon_spent", "epsilon_spent", "Recorded privacy spend. It approaches the cap by design."),
    ("epsilon_cap", "epsilon_cap", "Declared privacy cap."),
    ("reachable_members", "reachable_member_count", "Members heard recently, with this one."),
    ("members", "member_count", "Members in the alliance file."),
    ("alliance_version", "alliance_version", "Version of the alliance file in use."),
    ("wall_clock_error_seconds", "wall_clock_error_s", "Wall clock error against the alliance."),
    ("rollback_unresolved", "is_rollback_unresolved", "1 after a restore or wipe, until resolved."),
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


class _Histogram:
    def __init__(self) -> None:
        self._counts = [0] * len(BUCKET_BOUNDS_S)
        self._sum_s = 0.0

    def add_duration(self, duration_s: float) -> None:
        self._counts[bisect_left(BUCKET_BOUNDS_S, duration_s)] += 1
        self._sum_s += duration_s

    def add_to_family(self, family: HistogramMetricFamily, *labels: str) -> Metric:
        buckets = zip(map(floatToGoString, BUCKET_BOUNDS_S), accumulate(self._counts), strict=True)
        family.add_metric(labels, list(buckets), self._sum_s)
        return family


class _Scrape(Collector):
    def __init__(self, families: list[Metric]) -> None:
        self._families = families

    def collect(self) -> list[Metric]:
        return self._families


class Metrics:
    def __init__(self) -> None:
        self._request_counts: Counter[tuple[str, int]] = Counter()
        self._request_durations: defaultdict[str, _Histogram] = defaultdict(_Histogram)
        self._round_lateness = _Histogram()
        self._round_durations = _Histogram()
        # Observations are counted in batches, which pay for the cache misses once.
        self._new_requests: list[tuple[str, int, float]] = []
        self._new_rounds: list[tuple[float, float]] = []
        self._process_collector = ProcessCollector(registry=None)

    def observe_request(self, route: str, status: int, duration_s: float) -> None:
        """`route` is a handler's name and never client input, so the label set is bounded."""
        self._new_requests.append((route, status, duration_s))
        if len(self._new_requests) >= OBSERVATIONS_PER_BATCH:
            self._count_observations()

    def observe_round(self, lateness_s: float, duration_s: float) -> None:
        self._new_rounds.append((lateness_s, duration_s))
        if len(self._new_rounds) >= OBSERVATIONS_PER_BATCH:
            self._count_observations()

    def render(self, status: LearnerStatus, counters: TransportCounters) -> bytes:
        self._count_observations()
        families = [
            *_collect_fields(status, counters),
            *_collect_derived_gauges(status),
            *self._collect_observations(),
            *self._process_collector.collect(),
        ]
        return generate_latest(_Scrape(families))

    def _count_observations(self) -> None:
        for route, status, duration_s in self._new_requests:
            self._request_counts[route, status] += 1
            self._request_durations[route].add_duration(duration_s)
        for lateness_s, duration_s in self._new_rounds:
            self._round_lateness.add_duration(lateness_s)
            self._round_durations.add_duration(duration_s)
        self._new_requests, self._new_rounds = [], []

    def _collect_observations(self) -> Iterator[Metric]:
        requests = CounterMetricFamily(
            "meshwell_requests", "Member API requests.", labels=["route", "status"]
        )
        for (route, status), request_count in self._request_counts.items():
            requests.add_metric([route, str(status)], request_count)
        durations = HistogramMetricFamily(
            "meshwell_request_duration_seconds", "Member API response time.", labels=["route"]
        )
        for route, histogram in self._request_durations.items():
            histogram.add_to_family(durations, route)
        yield from (requests, durations)
        yield self._round_lateness.add_to_family(
            HistogramMetricFamily("meshwell_round_lateness_seconds", "From deadline to sending.")
        )
        yield self._round_durations.add_to_family(
            HistogramMetricFamily("meshwell_round_duration_seconds", "Time spent in a round.")
        )


def _collect_fields(status: LearnerStatus, counters: TransportCounters) -> Iterator[Metric]:
    for family_type, source, definitions in (
        (GaugeMetricFamily, status, _STATUS_GAUGES),
        (CounterMetricFamily, status, _STATUS_COUNTERS),
        (CounterMetricFamily, counters, _TRANSPORT_COUNTERS),
    ):
        for name, field_name, help_text in definitions:
            yield family_type(f"meshwell_{name}", help_text, getattr(source, field_name))


def _collect_derived_gauges(status: LearnerStatus) -> Iterator[Metric]:
    yield GaugeMetricFamily("meshwell_neighbors", "Current neighbors.", len(status.neighbors))
    yield GaugeMetricFamily(
        "meshwell_fenced_producers",
        "Producers whose rows train the local model only.",
        len(status.fenced_producers),
    )
    yield _create_labelled_gauge(
        "meshwell_state",
        "1 for the learner's current state.",
        "state",
        {state.value: state is status.state for state in LearnerState},
    )
    yield _create_labelled_gauge(
        "meshwell_neighbor_limited",
        "1 while the neighbor's influence is being limited.",
        "neighbor",
        {neighbor.id: neighbor.is_limited for neighbor in status.neighbors},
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
        {"local": status.local_loss, "snapshot": status.snapshot_loss},
    )


def _create_labelled_gauge(
    name: str, help_text: str, label: str, values: dict[str, float | None]
) -> Metric:
    family = GaugeMetricFamily(name, help_text, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family
