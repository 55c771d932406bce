"""Reservations: the one place that decides whether a release or a snapshot may leave.

A record reserves rounds and watermarks some seconds ahead, so a send never waits for the disk. A
transaction costs `mu^2 = 1 / z^2` in all, so that is reserved once, before the first release.
"""

import hashlib
import operator
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from meshwell.errors import MeshwellError
from meshwell.privacy.ledger_record import ALL_PRODUCERS, LedgerRecord, RoundAnchor
from meshwell.privacy.ledger_summary import LedgerSummary
from meshwell.privacy.watermark import RoundTime

# A restarted learner waits for the end of the reservation, so it is short.
RESERVED_ROUND_COUNT = 29
RENEWAL_INTERVAL_ROUNDS = 14
MAX_UNFENCE_COUNT_PER_RECORD = 8  # keeps a record within its size limit


class ReservationError(MeshwellError):
    """A release was attempted that no durable reservation covers."""


class SpendLedger:
    def __init__(
        self, stored: LedgerRecord, noise_multiplier: float, round_interval_s: float
    ) -> None:
        self.stored = stored  # It also gets the values of lost processes.
        self.durable = stored.lower_watermarks()
        if stored.stop_round is not None:
            self.durable = replace(self.durable, reserved_round=stored.stop_round)
        self.used_watermarks_s = stored.used_watermarks_s or stored.watermarks_s
        # What the next record will say. It is never behind `durable`.
        self.draft = replace(
            stored.lower_watermarks(),
            noise_multiplier=noise_multiplier,
            unfenced_producers=(),
            stop_round=None,
        )
        self._may_have_stop_times = stored.stop_times_s is not None  # in the last record on disk
        self.fence_s = stored.fence_s
        self._first_start_age_s = self._agreed_start_s = 0.0
        # None if the fence is at this start, and once this process's clock is confirmed.
        has_earlier_fence = stored.fence_s or stored.first_start_times_s
        self._stored_delays_s = stored.share_delays_s if has_earlier_fence else None
        self.wall_s = 0.0  # at the latest round, corrected by the neighbors' clocks
        self.is_clock_confirmed = False  # whether both clocks have passed this process's start
        self.last_release_round = stored.last_release_round
        self.has_failed, self.release_count = False, 0
        self._round_interval_s = round_interval_s
        self.reservation_s = RESERVED_ROUND_COUNT * round_interval_s
        self._release_cost, self._mu_squared_cap = noise_multiplier**-2, 0.0
        self._in_flight: LedgerRecord | None = None
        self._in_flight_round_count = 0
        self._is_write_due, self._has_uncommitted_release = stored.stop_round is not None, False
        self._release_hash = hashlib.sha256()
        self._unfenced_producers: set[str] = set()
        self._unfence_requests: list[tuple[str, Callable[[bool], object]]] = []
        self._requests_in_flight = self._unfence_requests.copy()

    @property
    def is_failing(self) -> bool:
        """Whether the last write failed, or this one has outlasted the previous reservation."""
        slack_round_count = RESERVED_ROUND_COUNT - RENEWAL_INTERVAL_ROUNDS
        return self.has_failed or self._in_flight_round_count > slack_round_count

    @property
    def is_open(self) -> bool:
        """Whether the member may still release, given a reservation."""
        draft = self.draft
        is_ended = draft.is_exhausted or draft.overlap_start_s or draft.stop_round is not None
        return not (is_ended or self.durable.is_exhausted)

    @property
    def reserved_time_s(self) -> float:
        """No window that is held beyond this time closes before a further record is durable."""
        return self.durable.agreed_time_s + 1 + self.reservation_s

    def compute_reserved_row_time_s(self) -> float | None:
        """Return None while a start could continue from the last record; see `WarmUp`."""
        if self._may_have_stop_times:
            return None
        return float(min(map(operator.add, self.durable.watermarks_s, self.draft.share_delays_s)))

    @property
    def min_arrival_s(self) -> float:
        """A time that has passed. An earlier arrival, by a slow clock, would expire ids early."""
        return max(self._agreed_start_s, float(self.draft.agreed_time_s))

    def update_draft(self, **fields: object) -> None:
        draft = replace(self.draft, **fields)
        self._is_write_due |= draft != self.draft
        self.draft = draft

    def set_cap(self, epsilon_cap: float, delta: float) -> None:
        if (epsilon_cap, delta) != (self.draft.epsilon_cap, self.draft.delta):
            self.update_draft(epsilon_cap=epsilon_cap, delta=delta, lost_mu_squared_cap=None)
        self._mu_squared_cap = self.draft.lost_mu_squared_cap or self.draft.compute_mu_squared_cap()
        mu_squared = max(self.draft.mu_squared, self._release_cost)
        self.update_draft(is_exhausted=mu_squared > self._mu_squared_cap)

    def create_summary(self) -> LedgerSummary | None:
        """Return None until the neighbors' summaries, which it replaces, are merged and durable."""
        record = self.durable
        if record.agreed_time_s <= self.stored.agreed_time_s:
            return None
        return LedgerSummary(
            record.process_start_s,
            self.draft.agreed_time_s,
            record.mu_squared,
            self._mu_squared_cap,
            record.round_offset,
            self.used_watermarks_s,
        )

    def is_loss_proved(self, summary: LedgerSummary) -> bool:
        """An exhausted process advances neither its watermarks nor its spend."""
        stored = self.stored
        return summary.is_ahead(stored) or (
            summary.is_later(stored) and self._has_lost_cap(summary)
        )

    def _has_lost_cap(self, summary: LedgerSummary) -> bool:
        is_edited = self.stored.epsilon_cap not in (0, self.draft.epsilon_cap)
        return summary.mu_squared_cap < self._mu_squared_cap and not is_edited

    def merge_summary(self, summary: LedgerSummary, rollback_id: int) -> None:
        """Undercut nothing of a lost process, and give up the rows that it may have claimed."""
        draft, stored, used_times_s = self.draft, self.stored, summary.used_watermarks_s
        until_s, mu_squared = max(used_times_s), max(stored.mu_squared, summary.mu_squared)
        is_known = stored.is_state_lost and summary.agreed_time_s <= stored.wall_s
        if not is_known or mu_squared > draft.mu_squared:
            self.update_draft(rollback_id=rollback_id, is_loss_undeclared=True)
        if not is_known:
            used_times_s = until_s, until_s, used_times_s[-1]  # Ids may return as another kind.
            self.update_draft(lost_until_s=max(until_s, draft.lost_until_s or 0.0))
            self._unfenced_producers.discard(ALL_PRODUCERS)
            if self._has_lost_cap(summary):
                self.update_draft(lost_mu_squared_cap=summary.mu_squared_cap)
        watermarks_s = tuple(map(max, stored.watermarks_s, used_times_s))
        offset = max(stored.round_offset, summary.round_offset)
        self.stored = replace(
            stored, mu_squared=mu_squared, watermarks_s=watermarks_s, round_offset=offset
        )
        self.update_draft(
            mu_squared=max(draft.mu_squared, mu_squared),
            watermarks_s=tuple(map(max, draft.watermarks_s, watermarks_s)),
        )
        self.set_cap(draft.epsilon_cap, draft.delta)

    def advance_time(
        self, now: RoundTime, wall_s: float, own_wall_s: float, uptime_s: float, round_count: int
    ) -> None:
        """Retry a failed write. Fix the fence at the first start, if the ledger has none.

        The neighbors can set `wall_s`, even for some rounds after their clocks agree again.
        """
        self.wall_s = wall_s
        self._in_flight_round_count += round_count * (self._in_flight is not None)
        self._is_write_due |= self.has_failed and self._in_flight is None
        self.is_clock_confirmed = now.is_agreed and now.start_s <= now.time_s
        if self.is_clock_confirmed:
            self._stored_delays_s = None
        if not self.is_clock_confirmed or self.draft.expiry_hold.unconfirmed_arrival_s is not None:
            self._update_expiry_hold(now)
        if self.draft.fence_s:
            return
        start_s = max(own_wall_s, wall_s) - uptime_s
        if self.is_clock_confirmed:
            start_s = now.start_s - now.tolerance_s  # by the later clock
        self.fence_s = max(1.0, self.draft.min_fence_s, start_s - self._first_start_age_s)
        if self.is_clock_confirmed:
            self.update_draft(
                fence_s=self.fence_s, first_start_times_s=None, first_start_age_s=None
            )
        else:
            age_s = max(self.draft.first_start_age_s or 0.0, self._first_start_age_s + uptime_s)
            self.draft = replace(self.draft, first_start_age_s=age_s)
            is_stale = age_s > (self.durable.first_start_age_s or 0.0) + self.reservation_s
            self._is_write_due |= is_stale and not now.is_agreed and self._in_flight is None

    def record_start(self, wall_s: float, monotonic_s: float) -> None:
        """Date the fence back to the first start, by the time that has surely passed since.

        The wall clock may have been repaired, and the monotonic one may be another machine's.
        """
        if not self.draft.fence_s:
            times_s = self.draft.first_start_times_s or (wall_s, monotonic_s)
            age_s = min(wall_s - times_s[0], monotonic_s - times_s[1])
            self._first_start_age_s = age_s = max(age_s, self.draft.first_start_age_s or 0.0)
            times_s = wall_s - age_s, monotonic_s - age_s
            self.draft = replace(self.draft, first_start_times_s=times_s, first_start_age_s=age_s)

    def set_round_anchor(self, anchor: RoundAnchor | None) -> None:
        """An anchor well within the reservation waits for the next record."""
        self.draft = replace(self.draft, round_anchor=anchor)
        if anchor and anchor.round + RENEWAL_INTERVAL_ROUNDS > self.draft.reserved_round:
            self._is_write_due = True

    def set_delays(self, delays_s: Sequence[float]) -> None:
        """A process that this disk does not show may have used the stored ones until the start."""
        stored_delays_s = self._stored_delays_s
        if stored_delays_s and any(map(operator.gt, delays_s, stored_delays_s)):
            earlier_delays_s = self.draft.earlier_delays_s or stored_delays_s
            self.update_draft(earlier_delays_s=tuple(map(min, earlier_delays_s, stored_delays_s)))
        self.update_draft(share_delays_s=delays_s)

    def _update_expiry_hold(self, now: RoundTime) -> None:
        hold = self.draft.expiry_hold
        if now.is_agreed:
            self._agreed_start_s = min(now.start_s, now.time_s)
            hold = hold.record_agreed_time(self._agreed_start_s, self.draft.watermarks_s)
        arrival_s = max(self.wall_s, self.min_arrival_s)
        self.update_draft(expiry_hold=hold.record_arrival_time(arrival_s, self.is_clock_confirmed))

    def reserve_ahead(
        self,
        schedule_round: int,
        round_offset: int,
        now: RoundTime,
        has_neighbor: bool,
        max_row_time_s: float,
    ) -> None:
        """Renew the reservation if it is due."""
        draft, interval_s = self.draft, self._round_interval_s
        if has_neighbor and not draft.is_exhausted and draft.mu_squared < self._release_cost:
            self.update_draft(mu_squared=self._release_cost)
        reserved_round = schedule_round + round_offset + RESERVED_ROUND_COUNT
        is_due = reserved_round - draft.reserved_round >= RENEWAL_INTERVAL_ROUNDS
        if now.is_agreed:
            end_s = min(now.time_s + self.reservation_s, max_row_time_s)
            pairs = list(zip(draft.watermarks_s, draft.share_delays_s, strict=True))
            # The factor leaves a regular renewal to the rounds, although agreed times fluctuate.
            is_due |= end_s - min(map(sum, pairs)) >= 1.5 * RENEWAL_INTERVAL_ROUNDS * interval_s
            if is_due:
                watermarks_s = tuple(max(old_s, end_s - delay_s) for old_s, delay_s in pairs)
                agreed_time_s = max(draft.agreed_time_s, int(now.time_s))
                self.update_draft(watermarks_s=watermarks_s, agreed_time_s=agreed_time_s)
        if is_due:
            reserved_round = max(reserved_round, draft.reserved_round)
            self.update_draft(reserved_round=reserved_round, round_offset=round_offset)

    def is_round_reserved(self, round_number: int) -> bool:
        return round_number <= self.durable.reserved_round

    def is_release_allowed(self, round_number: int) -> bool:
        return (
            self.is_open
            and self.is_round_reserved(round_number)
            and self._release_cost <= self.durable.mu_squared
        )

    def check_release(self, round_number: int) -> None:
        if not self.is_release_allowed(round_number):
            raise ReservationError(f"no durable reservation covers round_number={round_number}")
        if round_number <= (self.last_release_round or 0):
            raise ReservationError(
                f"round_number={round_number} is not after {self.last_release_round or 0}"
            )

    def commit_release(self, round_number: int, release: bytes) -> None:
        self.check_release(round_number)
        self._release_hash.update(release)
        self.release_count += 1
        self._has_uncommitted_release, self.last_release_round = True, round_number

    def is_unfenced(self, producer_id: str) -> bool:
        return not self._unfenced_producers.isdisjoint((producer_id, ALL_PRODUCERS))

    def request_unfence(self, producer_id: str, on_done: Callable[[bool], object]) -> None:
        """The statement takes effect once it is durable. `on_done` is told whether it is."""
        self._unfence_requests.append((producer_id, on_done))

    def start_unfenced(self) -> None:
        """Unfence all rows at once. The first record logs that, and no row enters before it."""
        self._unfenced_producers.add(ALL_PRODUCERS)
        self.update_draft(unfenced_producers=(ALL_PRODUCERS,))

    def record_stop(
        self,
        last_used_round: int,
        stop_times_s: tuple[float, float] | None,
        idle_start_s: float | None = None,
    ) -> None:
        """Release nothing more, and hand the rest of the reservation to the next process."""
        stop_round = min(last_used_round, self.draft.reserved_round)
        self.update_draft(stop_round=stop_round)
        if stop_times_s is not None:
            self.update_draft(stop_times_s=stop_times_s, idle_start_s=idle_start_s)

    def request_write(self) -> None:
        self._is_write_due |= self._has_uncommitted_release

    def take_record(self, wall_s: float) -> LedgerRecord | None:
        if self._in_flight is not None or not (self._is_write_due or self._unfence_requests):
            return None
        requests = self._requests_in_flight = self._unfence_requests[:MAX_UNFENCE_COUNT_PER_RECORD]
        del self._unfence_requests[: len(requests)]
        reserved_s = self.draft.watermarks_s
        watermarks_s = tuple(map(max, reserved_s, self.stored.watermarks_s))
        self._in_flight = replace(
            self.draft,
            watermarks_s=watermarks_s,
            lowered_watermarks_s=None if reserved_s == watermarks_s else reserved_s,
            last_release_round=self.last_release_round,
            release_digest=self._release_hash.digest() if self._has_uncommitted_release else b"",
            wall_s=int(wall_s),
            used_watermarks_s=self.used_watermarks_s,
            unfenced_producers=self.draft.unfenced_producers
            + tuple(producer_id for producer_id, _ in requests),
        )
        self._is_write_due = self._has_uncommitted_release = False
        self._may_have_stop_times |= self.draft.stop_times_s is not None
        return self._in_flight

    def complete_record(self, is_durable: bool) -> None:
        record, self._in_flight, self._in_flight_round_count = self._in_flight, None, 0
        if record is None:
            raise RuntimeError("complete_record was called with no record in flight")
        self.has_failed = not is_durable
        if is_durable:
            self.durable = record.lower_watermarks()
            self.draft = replace(self.draft, unfenced_producers=())
            self._may_have_stop_times = record.stop_times_s is not None
            self._unfenced_producers.update(record.unfenced_producers)
        elif record.release_digest:  # The next record commits to these releases.
            self._has_uncommitted_release = True
        for _, on_done in self._requests_in_flight:
            on_done(is_durable)
