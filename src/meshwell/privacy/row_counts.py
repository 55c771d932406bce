"""Counts of what happened to the rows of one kind. They inform the operator, and decide nothing."""

import struct
from collections import Counter, deque
from enum import StrEnum
from operator import add

import msgspec
from msgspec.structs import astuple

from meshwell.arrays import Float64Array
from meshwell.native._rows import count_outcomes
from meshwell.privacy.id_rules import RowGroup

# Recent rows are those of the last RECENT_PERIOD_S that had rows, so that a nightly feed is judged
# by its last load. The period is longer if it has fewer than MIN_RECENT_ROW_COUNT rows.
RECENT_PERIOD_S, BUCKET_PERIOD_S, MIN_RECENT_ROW_COUNT = 30, 5, 100
MAX_RECENT_AGE_S = 26 * 3_600  # or the share delay, if that is longer
MAX_CLOCK_LEAD_S = 600  # of a producer. Time zones differ by at least 15 minutes.


class RowOutcome(StrEnum):
    """Each accepted row has one, in the order of `count_outcomes`. The first seven are fenced."""

    NO_TIME = "no_time"
    NO_ID = "no_id"
    BEFORE_FENCE = "before_fence"  # from before the first start or the last restore
    FUTURE_TIME = "future_time"
    OLD_TRANSACTION = "old_transaction"  # a report on a transaction whose id may have expired
    LOCAL_ONLY = "local_only"  # sent as local only, even if it is a duplicate, or a retraction
    LOST_ID = "lost_id"  # A damaged segment may have had its id.
    SCHEDULED = "scheduled"
    LATE = "late"
    DUPLICATE = "duplicate"


SCHEDULED_GROUP = RowGroup.SCHEDULED.value
ROW_OUTCOMES = tuple(RowOutcome)
FENCED_OUTCOMES = ROW_OUTCOMES[: ROW_OUTCOMES.index(RowOutcome.SCHEDULED)]
COUNT_NAMES = (*map(str, ROW_OUTCOMES), "changed", "ahead", "delayed", "shared", "skipped")


def encode_fenced_time(outcome: RowOutcome) -> float:
    """Return a share time like those of `mask_times`: a NaN whose payload is the cause's index."""
    return float(
        struct.unpack("d", struct.pack("Q", 0x7FF8 << 48 | ROW_OUTCOMES.index(outcome)))[0]
    )


class SharingCounts(msgspec.Struct):
    """Each accepted row is in one of the first four counts."""

    scheduled: int = 0  # put in the buffer, to be shared when the watermark passes
    late: int = 0  # arrived behind the watermark, and got no later instant
    fenced: int = 0  # for one of FENCED_OUTCOMES
    duplicate: int = 0  # its id is already known
    shared: int = 0  # entered the mechanism
    skipped: int = 0  # scheduled, but retracted, or due while sharing was paused
    changed: int = 0  # its features differ from those of the first row with its id

    def add_counts(self, other: "SharingCounts") -> "SharingCounts":
        """Return the sum."""
        return SharingCounts(*map(add, astuple(self), astuple(other)))


class RecentRows(msgspec.Struct, frozen=True):
    counts: dict[str, int] = {}  # by COUNT_NAMES
    max_lateness_s: float = 0.0  # by which a row's age on arrival exceeded the present share delay
    age_s: float = 0.0  # of the newest arrival
    pause_s: float = 0.0  # until rows fall due again, after a raised share delay

    @property
    def delayed_share(self) -> float:
        """The share of the scheduled rows that needed a later instant."""
        return self.counts.get("delayed", 0) / max(1, self.counts.get("scheduled", 0))


class _Bucket(msgspec.Struct):
    start_s: float
    counts: dict[str, int]  # by each of COUNT_NAMES
    max_late_age_s: float = 0.0  # on arrival


class _RecentBuckets:
    def __init__(self) -> None:
        self._buckets: deque[_Bucket] = deque()  # oldest first

    def get_bucket(self, time_s: float) -> _Bucket:
        """Return the bucket to which the caller adds at least one row."""
        buckets = self._buckets
        if not buckets or not 0 <= time_s - buckets[-1].start_s < BUCKET_PERIOD_S:
            buckets.append(_Bucket(time_s, dict.fromkeys(COUNT_NAMES, 0)))
            self._remove_old_buckets()
        return buckets[-1]

    def list_buckets(self, time_s: float, max_age_s: float) -> list[_Bucket]:
        self._remove_old_buckets()
        return [bucket for bucket in self._buckets if time_s - bucket.start_s <= max_age_s]

    def _remove_old_buckets(self) -> None:
        buckets = self._buckets
        row_count = sum(sum(bucket.counts.values()) for bucket in buckets)
        while buckets and not 0 <= buckets[-1].start_s - buckets[0].start_s < RECENT_PERIOD_S:
            row_count -= sum(buckets[0].counts.values())
            if row_count < MIN_RECENT_ROW_COUNT:
                break
            buckets.popleft()


class RowCounter:
    """A row falls due a share delay after its arrival, so each event has its own recent period."""

    def __init__(self) -> None:
        self.totals = SharingCounts()  # since the process started, like `fenced_totals`
        self.fenced_totals: Counter[str] = Counter()  # by FENCED_OUTCOMES
        self.deferred_count = 0  # rows that have left the buffer, and are yet to be shared
        self._arrivals, self._due_rows = _RecentBuckets(), _RecentBuckets()

    def count_batch(
        self, groups: bytes, share_times: bytes, arrival_s: float, time_s: float
    ) -> SharingCounts:
        """Return the batch's counts."""
        totals, scheduled_count = self.totals, groups.count(SCHEDULED_GROUP)
        totals.scheduled += scheduled_count
        if scheduled_count == len(groups):
            if scheduled_count:
                self._arrivals.get_bucket(time_s).counts["scheduled"] += scheduled_count
            return SharingCounts(scheduled_count)
        outcome_counts, earliest_late_s = count_outcomes(groups, share_times)
        late_count, fenced_count = outcome_counts[-2], groups.count(RowGroup.FENCED)
        duplicate_count = len(groups) - scheduled_count - late_count - fenced_count
        totals.late += late_count
        totals.fenced += fenced_count
        totals.duplicate += duplicate_count
        if late_count:
            self._record_age(arrival_s - earliest_late_s, time_s)
        bucket = self._arrivals.get_bucket(time_s)
        for outcome, row_count in zip(ROW_OUTCOMES, outcome_counts, strict=True):
            if row_count:
                bucket.counts[outcome] += row_count
                if outcome in FENCED_OUTCOMES:
                    self.fenced_totals[outcome] += row_count
        return SharingCounts(scheduled_count, late_count, fenced_count, duplicate_count)

    def _record_age(self, age_s: float, time_s: float) -> None:
        """Record the age on arrival of a row that is late, or has got a later instant."""
        bucket = self._arrivals.get_bucket(time_s)
        bucket.max_late_age_s = max(bucket.max_late_age_s, float(age_s))

    def count_changed(self, row_count: int, time_s: float) -> None:
        self.totals.changed += row_count
        self._arrivals.get_bucket(time_s).counts["changed"] += row_count

    def count_ahead(self, row_count: int, time_s: float) -> None:
        """Count scheduled rows whose own time is clearly after their arrival."""
        self._arrivals.get_bucket(time_s).counts["ahead"] += row_count

    def count_delayed(self, ages_s: Float64Array, time_s: float) -> None:
        """Count scheduled rows that got a later instant. `ages_s` are their ages on arrival."""
        self._record_age(ages_s.max(), time_s)
        self._arrivals.get_bucket(time_s).counts["delayed"] += len(ages_s)

    def count_shared(self, row_count: int, time_s: float) -> None:
        self.totals.shared += row_count
        self._due_rows.get_bucket(time_s).counts["shared"] += row_count

    def count_skipped(self, row_count: int, time_s: float) -> None:
        self.totals.skipped += row_count
        self._due_rows.get_bucket(time_s).counts["skipped"] += row_count

    def get_recent_rows(
        self, time_s: float, share_delay_s: float, watermark_s: float = 0.0
    ) -> RecentRows:
        max_age_s = max(MAX_RECENT_AGE_S, share_delay_s)
        arrivals = self._arrivals.list_buckets(time_s, max_age_s)
        counts: Counter[str] = Counter()
        for bucket in arrivals + self._due_rows.list_buckets(time_s, max_age_s):
            counts.update(bucket.counts)
        return RecentRows(
            dict(+counts),
            max([0.0, *(bucket.max_late_age_s - share_delay_s for bucket in arrivals)]),
            max(0.0, time_s - arrivals[-1].start_s) if arrivals else 0.0,
            max(0.0, watermark_s + share_delay_s - time_s) if arrivals else 0.0,
        )
