"""The records of the privacy ledger."""

import operator
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from meshwell.privacy.expiry_hold import ExpiryHold
from meshwell.privacy.gaussian import compute_mu_limit
from meshwell.storage.records import (
    Count,
    Magnitude,
    RecordError,
    RoundNumber,
    UnixTime,
    decode_record,
)

ALL_PRODUCERS = ""  # No producer has this id.
MAX_FUTURE_S = 26 * 3_600  # A date without a time of day can end this far ahead.
# Release 0.2.0 shared rows on arrival and stored no ids. It ran for under a minute after a record.
VERSION_1_FENCE_LEAD_S = MAX_FUTURE_S + 60.0
_ADVANCING_FIELDS = (
    *("reserved_round", "renewed_round", "last_release_round", "release_digest"),
    *("wall_s", "agreed_time_s", "watermarks_s", "used_watermarks_s", "lowered_watermarks_s"),
    *("round_anchor", "first_start_age_s", "skipped_times_s"),
    *("stop_times_s", "idle_start_s", "idle_duration_s", "stop_clocks"),
)


class RoundAnchor(msgspec.Struct, frozen=True, array_like=True):
    """A round number, and the machine's clocks in that round."""

    round: RoundNumber
    wall_s: UnixTime
    monotonic_s: UnixTime


class StopClocks(msgspec.Struct, frozen=True, array_like=True):
    """The machine's clocks at a clean stop, from which `WarmUp` measures the next downtime."""

    wall_s: UnixTime
    monotonic_s: UnixTime
    max_downtime_s: Magnitude  # the longest one since `agreed_time_s`; not in `idle_duration_s`
    min_start_s: UnixTime = 0.0  # had passed when `idle_duration_s` began


class LedgerRecord(msgspec.Struct, frozen=True, array_like=True):
    """A reservation. Each record restates the whole state, so recovery reads only the last."""

    # No release or snapshot with a later round, and no spend above `mu_squared`, leaves the learner
    # before a further record is durable. Neither value ever decreases.
    reserved_round: RoundNumber = 0
    mu_squared: Magnitude = 0.0
    is_exhausted: bool = False  # The cap is below `mu_squared`, or below the cost of a release.
    # A random value that changes whenever the disk is known to be restored or wiped; 0 if never.
    rollback_id: int = 0
    last_release_round: int | None = None
    # SHA-256 of all releases of the process so far; before version 3, of those since its previous
    # record. Empty if there was no release since that record.
    release_digest: bytes = b""
    wall_s: int = 0
    epsilon_cap: Magnitude = 0.0
    delta: Magnitude = 0.0
    noise_multiplier: Magnitude = 0.0
    # In the order of `RowKind`. No row with a later time enters the mechanism before a further
    # record is durable. These never decrease.
    watermarks_s: tuple[UnixTime, UnixTime, UnixTime] = (0.0, 0.0, 0.0)
    share_delays_s: tuple[Magnitude, Magnitude, Magnitude] = (0.0, 0.0, 0.0)
    agreed_time_s: Count = 0  # the latest on which the own and the neighbors' clocks agreed
    fence_s: UnixTime = 0.0  # Rows up to this time are fenced. 0 until the clocks first agree.
    round_offset: RoundNumber = 0  # round numbers minus the rounds since genesis
    is_state_lost: bool = False  # The stored model is older than one that was served.
    unfenced_producers: tuple[str, ...] = ()  # by this record, until the process ends
    # If not 0, another copy of this member ran from this time on, and this one stopped permanently.
    overlap_start_s: UnixTime = 0.0
    # Where the watermarks were when the record was made. None before version 3.
    used_watermarks_s: tuple[UnixTime, UnixTime, UnixTime] | None = None
    # If set, the process stopped after this round and at `used_watermarks_s`. The next one may use
    # the rest of the reservation, once it has made a record of its own.
    stop_round: RoundNumber | None = None
    renewed_round: RoundNumber = 0  # `reserved_round` of the previous record, if that was a renewal
    stop_times_s: tuple[UnixTime, UnixTime] | None = None  # for `WarmUp`, like `idle_start_s`
    is_loss_undeclared: bool = False  # A start set `rollback_id`, and not `meshwell restore`.
    process_start_s: UnixTime = 0.0  # of the process that wrote the record; 0 before version 4
    expiry_hold: ExpiryHold = ExpiryHold()
    min_fence_s: UnixTime = 0.0  # Release 0.2.0 may have shared rows with times up to this one.
    # Until `fence_s` is set, the wall and monotonic times of the first start with this ledger.
    first_start_times_s: tuple[UnixTime, UnixTime] | None = None
    # After a loss or a raised delay, the earlier ones, until the watermarks have passed their rows.
    earlier_delays_s: tuple[Magnitude, Magnitude, Magnitude] | None = None
    idle_start_s: UnixTime | None = None
    round_anchor: RoundAnchor | None = None
    # The lower cap of a lost process. It applies until the cap in the member file changes.
    lost_mu_squared_cap: Magnitude | None = None
    idle_duration_s: Magnitude | None = None  # of the processes that stopped since `agreed_time_s`
    first_start_age_s: Magnitude | None = None  # has surely passed since `first_start_times_s`
    lost_until_s: UnixTime | None = None  # A lost process may have claimed ids up to this time.
    stop_clocks: StopClocks | None = None
    # If set, the reservation ends here, because a clean stop returned the rest of `watermarks_s`.
    lowered_watermarks_s: tuple[UnixTime, UnixTime, UnixTime] | None = None
    skipped_times_s: tuple[UnixTime, ...] = ()  # from `SkippedRanges.list_recent_times_s`

    def lower_watermarks(self) -> "LedgerRecord":
        """Return this record with `watermarks_s` at the end of the reservation that applies."""
        stop_watermarks_s = None if self.stop_round is None else self.used_watermarks_s
        watermarks_s = stop_watermarks_s or self.lowered_watermarks_s or self.watermarks_s
        return replace(self, watermarks_s=watermarks_s, lowered_watermarks_s=None)

    def estimate_stop_clocks(self) -> StopClocks | None:
        """Return the machine's clocks just after this record, if `round_anchor` still holds."""
        is_confirmed = self.expiry_hold.unconfirmed_arrival_s is None  # or the anchor may be stale
        if (anchor := self.round_anchor) is None or not is_confirmed:
            return None
        wall_s = max(self.wall_s, self.agreed_time_s) + 1
        return StopClocks(wall_s, anchor.monotonic_s + wall_s - anchor.wall_s, 0.0)

    def compute_mu_squared_cap(self) -> float:
        return compute_mu_limit(self.epsilon_cap, self.delta) ** 2

    def compute_max_mu_squared(self) -> float:
        """Return the most that a process with these settings can have spent."""
        if self.noise_multiplier == 0:  # an empty ledger
            return self.mu_squared
        return max(self.mu_squared, min(self.noise_multiplier**-2, self.compute_mu_squared_cap()))


def is_renewal(previous: LedgerRecord, record: LedgerRecord) -> bool:
    """Return whether `record` only advances rounds and times, within the reservation before it."""
    advanced = {name: getattr(record, name) for name in _ADVANCING_FIELDS}
    return (
        replace(previous, **advanced) == record
        and not record.unfenced_producers
        and bool(record.stop_times_s) == bool(previous.stop_times_s)
        and bool(record.release_digest) == bool(previous.release_digest)
        and (record.last_release_round or 0) <= previous.reserved_round <= record.reserved_round
        and all(map(operator.le, previous.watermarks_s, record.watermarks_s))
    )


_DECODER = msgspec.msgpack.Decoder(LedgerRecord)


def decode_current_record(data: bytes) -> LedgerRecord:
    """A record from a disk may be older, and needs `meshwell.migrations.decode_ledger_record`."""
    record = decode_record(data, _DECODER)
    # Only the record of a restore onto an empty ledger has no settings.
    if record.noise_multiplier and not (
        record.noise_multiplier > 1e-6 and record.epsilon_cap > 1e-6 and 0 < record.delta < 1
    ):
        raise RecordError(
            f"a ledger record has invalid settings: noise_multiplier={record.noise_multiplier}, "
            f"epsilon_cap={record.epsilon_cap}, delta={record.delta}"
        )
    return record


def merge_records(records: Sequence[LedgerRecord], rollback_id: int, wall_s: float) -> LedgerRecord:
    """Return the record that follows a lost disk, whose process ran with the settings of any of
    `records`. It has the settings with the highest spend, and undercuts no reservation.
    """
    base = max(records, key=LedgerRecord.compute_max_mu_squared)
    release_rounds = [record.last_release_round for record in records]
    min_fence_s = max(record.min_fence_s for record in records)
    if min_fence_s and not any(record.fence_s or record.process_start_s for record in records):
        min_fence_s = max(min_fence_s, wall_s + VERSION_1_FENCE_LEAD_S)  # 0.2.0 may have run on.
    anchors = [record.round_anchor for record in records if record.round_anchor]
    delay_sets_s = [
        record.share_delays_s
        for record in records
        if record.agreed_time_s or any(record.share_delays_s)
    ]
    delay_sets_s += filter(None, (record.earlier_delays_s for record in records))
    merged = LedgerRecord(
        reserved_round=max(record.reserved_round for record in records),
        mu_squared=base.compute_max_mu_squared(),
        is_exhausted=any(record.is_exhausted for record in records),
        rollback_id=rollback_id,
        last_release_round=max(release_rounds, key=lambda value: value or -1),
        wall_s=int(wall_s),
        epsilon_cap=base.epsilon_cap,
        delta=base.delta,
        noise_multiplier=base.noise_multiplier,
        share_delays_s=base.share_delays_s,
        agreed_time_s=max(record.agreed_time_s for record in records),
        round_offset=max(record.round_offset for record in records),
        is_state_lost=True,
        min_fence_s=min_fence_s,
        expiry_hold=max((record.expiry_hold for record in records), key=lambda hold: hold.end_s),
        round_anchor=max(anchors, key=lambda anchor: anchor.round, default=None),
    )
    watermarks_by_kind = zip(*(record.watermarks_s for record in records), strict=True)
    return replace(
        merged,
        watermarks_s=tuple(map(max, watermarks_by_kind)),
        earlier_delays_s=tuple(map(min, zip(*delay_sets_s, strict=True))) or None,
    )
