# A slow clock during an isolation drops the waiting rows

**Found by** an independent tester of the core.

**Symptom.** Both clocks of an isolated learner lost 3 s in 60 s. At the heal it logged `clock_jumped`, and skipped all 92,000 rows that waited.
In the 12 hours for which rows can wait, an uncorrected drift of 47 ppm would do the same.

**Cause.** Neighbors that are over 2 s ahead of their last median look like the time that a resumed memory image has missed.

| Option, reasoned but not built | Why not |
| --- | --- |
| Allow 100 ppm of the isolation | An image that has missed that time shares the rows that its original shared meanwhile. |
| Also use no row for that time after each heal, like a warm-up | It may be safe, but it changes steps 1 and 4 of the proof, and had no independent reading. |

**Test.** `test_slow_clock_during_an_isolation_keeps_the_waiting_rows` is an expected failure.
