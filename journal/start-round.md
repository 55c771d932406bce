# The status and scores carried an old image's round

Found by the check of the promises. A reviewer rejected the argument that no fix exists, because reporting no round is safe.

**Symptom.** After a machine image, a wipe or a restore, `round` fell to that of the disk until the first snapshot.

**Cause.** A start reported its stored reservation. Only the clock bounds what a lost process has served, and a clock that is
ahead would make the round fall later.

**Fix.** The ledger keeps a round with the wall and monotonic times at which it was used. If both clocks have advanced equally
since, the start knows the present round, reports it and uses only later ones. The first start after an upgrade follows the clock.
A tester of this fix found that the lagging rounds of an isolated process replaced that record. Only confirmed rounds now lower it.

**A null round after a reboot or a clock step.** No round fell in any of the tests. It was undone once, because the client of
0.4.0 requires an integer, so its scores raised an error after every ordinary reboot while the learner was isolated. The start then reported the
stored round, which falls if the disk went back too. The null is restored, and [clients upgrade with the learner](migrations.md). Scores continue, but
`/v1/local-model`, whose export needs a round, answers 503 until the first snapshot. A disk without any round still reports 0.

| Option, reasoned but not built | Why not |
| --- | --- |
| Refuse scores instead | An isolated member could not score after a power cut. |
| Always the clock's round | A wrong clock alone would lower the round, or stop snapshots for the length of its error. |

**Cost.** 22 bytes per ledger record.

**Test.** `tests/core/test_start_round.py`. `test_learner_without_a_safe_round_scores_and_waits_for_a_neighbor` required the stored
round after an outage, which is this bug, because an old image looks the same. It now requires the start's round within the same 30.
