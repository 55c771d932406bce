# The status and scores carried an old image's round

Found by the check of the promises. A reviewer rejected the argument that no fix exists, because reporting no round is safe.

**Symptom.** After a machine image, a wipe or a restore, `round` fell to that of the disk until the first snapshot.

**Cause.** A start reported its stored reservation. Only the clock bounds what a lost process has served, and a clock that is
ahead would make the round fall later.

**Fix.** The ledger keeps a round with the wall and monotonic times at which it was used. If both clocks have advanced equally
since, the start knows the present round, reports it and uses only later ones. The first start after an upgrade follows the clock.
A tester of this fix found that the lagging rounds of an isolated process replaced that record. Only confirmed rounds now lower it.

**Undone: a null round after a reboot or a clock step.** It was built, and no round fell in any of the tests. But the client of
0.4.0 requires an integer, so its scores raised an error after every ordinary reboot, and `/v1/local-model` answered 503, for as long
as the learner was isolated. That was worse than the bug. Such a start reports the stored round again, which is the true label of its
model, and is lower than an earlier one if the disk went back too. That is a choice, not an impossibility, and those cases are expected failures.

| Option, reasoned but not built | Why not |
| --- | --- |
| Refuse scores instead | An isolated member could not score after a power cut. |
| Always the clock's round | A wrong clock alone would lower the round, or stop snapshots for the length of its error. |

**Cost.** 22 bytes per ledger record.

**Test.** `tests/core/test_start_round.py`. `test_learner_without_a_safe_round_scores_and_waits_for_a_neighbor` required the stored
round after an outage, which is this bug, because an old image looks the same. It now requires the start's round within the same 30.
