"""The time by which stored transactions, waiting reports and card history expire.

A wrong date on most members looks like a long outage, and a deletion cannot be undone. So this time
follows a step of the watermarks only gradually, and never passes the agreed clock, which a repair
takes back. No row affects it.
"""

CATCH_UP_RATE = 24  # A day of expiry takes an hour of running time.


class StoreExpiry:
    def __init__(self, limit_s: float | None) -> None:
        self.limit_s = limit_s  # None until a clock was confirmed
        self._max_limit_s = limit_s or 0.0  # It continues on the monotonic clock.
        self._monotonic_s: float | None = None

    def lower_limit(self, id_limit_s: float) -> float:
        """`id_limit_s` is the time by which ids expire."""
        return id_limit_s if self.limit_s is None else min(id_limit_s, self.limit_s)

    def advance_limit(
        self, id_limit_s: float, wall_s: float, monotonic_s: float, is_confirmed: bool
    ) -> None:
        """The first limit is a confirmed `wall_s`: a new member has no watermarks yet."""
        elapsed_s = 0.0 if self._monotonic_s is None else monotonic_s - self._monotonic_s
        self._monotonic_s, target_s = monotonic_s, min(id_limit_s, wall_s)
        if self.limit_s is not None:
            fastest_s = min(target_s, self._max_limit_s + CATCH_UP_RATE * elapsed_s)
            self._max_limit_s = max(self._max_limit_s + elapsed_s, fastest_s)
            self.limit_s = max(self.limit_s, min(target_s, self._max_limit_s))
        elif is_confirmed:
            self.limit_s = self._max_limit_s = wall_s
