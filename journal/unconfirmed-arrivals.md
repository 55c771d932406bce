# Ids that arrived under an unconfirmed clock

**Found by** the random fault runs (the first), and by an independent tester of limits (the second).

**Symptoms.** A learner was down for weeks and started with a clock that was as far behind. An id without a time, or with an old one,
expired as soon as the clock was repaired, so a resend counted twice. Separately, rows with far-future times left 2,000 files
that would last for decades.

**Cause.** An id is remembered from its arrival, and both the clock and the ledger gave too early a time. An earlier fix
remembered a future row from its own time instead. That covered only rows with a time, and let each year create its own segments.

**Fix.** The ledger keeps the earliest arrival time since the clock was last confirmed. The next agreed time shows by how much
it can have been wrong, and ids expire that much later for 61 days (`privacy/expiry_hold.py`). The rule for future times is gone.
A hold that began only if such a row arrived would let one row change whether others are duplicates, so it depends on the clocks alone.

**Cost.** Up to two more ledger records per start. A long isolation after a start, followed by a restart, looks like a slow clock, so ids
then last longer and use more disk. Far-future segments that 0.4.0 has written stay until their day.

**Tests.** The first two of `tests/core/test_fence_and_expiry.py`.
