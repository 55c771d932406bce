"""The numbers of releases and snapshots: the rounds since genesis, so no disk can take them back.

A process that no other member confirms cannot tell an old disk from a clock that is ahead. Like a
watermark, it then begins after the later of the two and advances by the earlier, so it has no
number until its uptime has covered their difference. If the alliance's schedule itself ran far
ahead, counting continues from the last number, and the ledger keeps the difference as an offset.
"""

from collections.abc import Sequence
from statistics import median_high, median_low

from meshwell.privacy import LedgerRecord
from meshwell.privacy.ledger import RESERVED_ROUND_COUNT

# What the own clock alone may add to the stored round, so that a short outage causes no wait. If
# the clock was wrong, the next process waits for these rounds to pass.
MAX_UNCONFIRMED_ROUND_COUNT = 250


class RoundNumbers:
    def __init__(self, stored: LedgerRecord, tolerance_rounds: int, served_round: int = 0) -> None:
        self.last_used_round = max(stored.reserved_round, served_round)  # possibly, by any process
        self.first_round = self.current_round = stored.reserved_round
        self.offset = self.min_offset = stored.round_offset
        self._tolerance_rounds = tolerance_rounds
        self._has_started, self._max_start_round = False, 0
        self._neighbor_start_round: int | None = None  # this process's start, on their schedule
        # An upgraded member is isolated until its neighbors upgrade too. Its first start follows
        # the own clock, as the release that wrote the ledger did.
        is_upgrade = stored.used_watermarks_s is None and stored.reserved_round > 0
        self._is_clock_trusted = is_upgrade and not stored.is_state_lost
        self.is_confirmed = False  # whether another member has shown this process the round

    def take_next_round(self) -> int:
        """Call only if the previous round's number was unused, and no round was skipped."""
        self.last_used_round = self.current_round = self.last_used_round + 1
        return self.current_round

    def observe_neighbors(
        self, schedule_round: int, neighbor_rounds: Sequence[int], uptime_rounds: int
    ) -> None:
        """Record their median. Of two middle values, `schedule_round` selects the nearer."""
        if neighbor_rounds and not self.is_confirmed:
            middle_rounds = median_low(neighbor_rounds), median_high(neighbor_rounds)
            median_round = min(middle_rounds, key=lambda other: abs(other - schedule_round))
            self._neighbor_start_round = median_round - uptime_rounds

    def is_disputed(self, schedule_round: int, uptime_rounds: int) -> bool:
        """Return whether the neighbors had another schedule when they were last heard."""
        if (start_round := self._neighbor_start_round) is None:
            return False
        return abs(schedule_round - uptime_rounds - start_round) > self._tolerance_rounds

    def limit_unconfirmed_round(
        self, clock_round: int, uptime_rounds: int, has_snapshot: bool
    ) -> int | None:
        """Return a round that is safe if the own clock or the disk is right, or None if none is."""
        stored_round = max(0, self.first_round - self.min_offset - RESERVED_ROUND_COUNT)
        disk_round = stored_round + uptime_rounds  # has surely begun, unless the disk is empty
        if self._is_clock_trusted:
            return max(clock_round, disk_round)
        max_round = disk_round + MAX_UNCONFIRMED_ROUND_COUNT
        start_round = clock_round - uptime_rounds + self._tolerance_rounds
        if max_round <= start_round and not self._has_started:
            return None  # A process with a newer disk may have used it.
        safe_round = min(max(clock_round, disk_round) if stored_round else clock_round, max_round)
        if not self._has_started:
            if (neighbor_start_round := self._neighbor_start_round) is not None and (
                safe_round <= neighbor_start_round + self._tolerance_rounds
            ):
                return None
            self._max_start_round = safe_round - uptime_rounds + self._tolerance_rounds
        if has_snapshot and safe_round - clock_round <= MAX_UNCONFIRMED_ROUND_COUNT:
            # A lead over the clock is waited out now, while the snapshot does not change.
            safe_round = min(safe_round, clock_round)
        # A later forward step protects no earlier number, and its repair would cause a wait.
        return min(safe_round, self._max_start_round + uptime_rounds)

    def advance_round(self, schedule_round: int, uptime_rounds: int) -> bool:
        """Set `current_round`, and return whether it is unused. It is 0 until genesis."""
        if not self._has_started:
            # A process that this disk does not show may have run until this one started.
            start_round = schedule_round + self.min_offset - uptime_rounds
            self.last_used_round = max(self.last_used_round, start_round + self._tolerance_rounds)
            self._has_started = True
        gap = self.last_used_round - schedule_round
        max_wait_rounds = (
            MAX_UNCONFIRMED_ROUND_COUNT + RESERVED_ROUND_COUNT + 2 * self._tolerance_rounds
        )
        is_far_behind = self.last_used_round > 0 and gap - self.min_offset > max_wait_rounds
        self.offset = gap + 1 if is_far_behind else self.min_offset
        self.current_round = max(0, schedule_round + self.offset)
        is_unused = self.current_round > self.last_used_round
        self.last_used_round = max(self.last_used_round, self.current_round)
        return is_unused or self.last_used_round == 0
