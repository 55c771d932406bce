"""Bounds the rounds that earlier processes have served, before any neighbor is heard.

The disk may be an old image, so only the clock gives that bound, and the clock may be ahead. It
counts if the monotonic clock has advanced equally since the ledger's anchor: neither a step nor a
reboot has then intervened.
"""

from meshwell.gossip import Instant
from meshwell.privacy import LedgerRecord
from meshwell.privacy.ledger import RESERVED_ROUND_COUNT
from meshwell.privacy.ledger_record import RoundAnchor


class AnchoredClock:
    def __init__(
        self, anchor: RoundAnchor | None, round_interval_s: float, tolerance_s: float
    ) -> None:
        self.anchor, self._round_interval_s = anchor, round_interval_s
        self._margin_s = tolerance_s / 2
        self._margin_rounds = int(self._margin_s / round_interval_s)

    @property
    def max_round(self) -> int:
        """No process had served a later round at the time of the anchor."""
        return self.anchor.round + self._margin_rounds if self.anchor else 0

    def record_start(self, stored: LedgerRecord, schedule_round: int, now: Instant) -> bool:
        """Return whether `max_round` or the reservation bounds all rounds served before `now`."""
        clock_round, start_round = schedule_round + stored.round_offset, self.predict_round(now)
        if start_round is None and clock_round <= max(stored.reserved_round, self.max_round):
            return True
        if self.anchor is None:
            # Either no round was used, or an earlier release, which followed the clock, used them.
            start_round = clock_round if stored.reserved_round > RESERVED_ROUND_COUNT else 0
        if start_round:
            self.anchor = RoundAnchor(start_round, now.wall_s, now.monotonic_s)
        return start_round is not None

    def record_round(self, round_number: int, now: Instant, is_confirmed: bool) -> bool:
        """Return whether the anchor was replaced, because it does not predict `round_number`."""
        expected_round = self.predict_round(now)
        is_replaced = round_number > 0 and (
            expected_round is None
            or round_number > expected_round + self._margin_rounds
            # Unconfirmed rounds can lag, and catch up at any time.
            or (is_confirmed and round_number < expected_round - self._margin_rounds)
        )
        if is_replaced:
            self.anchor = RoundAnchor(round_number, now.wall_s, now.monotonic_s)
        return is_replaced

    def predict_round(self, now: Instant) -> int | None:
        if (anchor := self.anchor) is None:
            return None
        elapsed_s = now.monotonic_s - anchor.monotonic_s
        if elapsed_s < 0 or abs(now.wall_s - anchor.wall_s - elapsed_s) > self._margin_s:
            return None
        return anchor.round + round(elapsed_s / self._round_interval_s)
