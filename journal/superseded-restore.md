# A restored copy that was superseded never scored

**Found by** an independent tester of the core.

**Symptom.** A backup was restored and started beside the live learner. The copy became `superseded`, and answered 503 to
every score, although a superseded copy should still score.

**Cause.** It closed its links before it had adopted its neighbors' model, without which a restored learner must not answer.

**Fix.** Such a copy stops releasing at once, but keeps its links until it has adopted the model, for at most 150 rounds.
Its hellos then carry no claim, so it cannot supersede a live learner that restarts meanwhile. Scoring with the backup's
model was rejected, because the copy knows that model to be behind.

**Cost.** Both copies compete for the links for longer. In three real runs of three members, the copy scored after 5 to
7 s. The live learner was isolated or joining for 3 to 7 s, against 1 s before, and skipped no row. A copy that reaches
no neighbor in that time, or restarts in it, still cannot score.

**Tests.** `tests/core/test_superseded_copy.py` and `test_superseded_copy_does_not_stop_a_live_copy_that_starts_later`.
