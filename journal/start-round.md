# The status and scores carried an old image's round

Found by the check of the promises. A reviewer rejected the argument that no fix exists, because reporting no round is safe.

**Symptom.** After a machine image, a wipe or a restore, `round` fell to that of the disk until the first snapshot.

**Cause.** A start reported its stored reservation. Only the clock bounds what a lost process has served, and a clock that is
ahead would make the round fall later.

**Fix.** The ledger keeps a round with the wall and monotonic times at which it was used. If both clocks have advanced equally
since, the start knows the present round, reports it and uses only later ones. Otherwise `round` is null until the first snapshot,
unless the reservation covers the clock. Scores continue either way. The first start after an upgrade follows the clock.

| Option, reasoned but not built | Why not |
| --- | --- |
| Always null before the first snapshot | Every ordinary restart would break clients that expect an integer. |
| Refuse scores instead | An isolated member could not score after a power cut. |
| Always the clock's round | A wrong clock alone would lower the round, or stop snapshots for the length of its error. |

**Cost.** One ledger field and record per start. After a reboot, clients must accept a null `round`, and `/v1/local-model`, whose
export needs a round, answers 503 until the first snapshot. A disk without any round, as on a new machine that was not restored,
still reports 0, like every first start.

**Test.** `tests/core/test_start_round.py`. `test_learner_without_a_safe_round_scores_and_waits_for_a_neighbor` required the stored
round after an outage, which is this bug, because an old image looks the same. It now requires the start's round within the same 30.
