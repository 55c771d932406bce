# A restarted learner with an intact disk never scored

| Found by | How it showed |
| --- | --- |
| An independent tester of the core | A learner that scored on a full disk answered 503 to every score after a restart. |
| A later tester of the core | After an outage of 70 s, on links of 2 kB/s, scores got 503 for over 400 s. The [fix of slow links](slow-links.md) caused this. |

**Cause.** If its ledger is old, a learner scored only from its first snapshot on, unless it was isolated. That snapshot
needs the neighbors' state, a reserved round and a write to the batch log, and none of those waits had a timeout.

**Fix.** After 50 rounds, a learner with a stored model and no known loss scores with its local model, as an isolated
one does. If a write has failed, `/readyz` succeeds too. A dispute about the clock keeps its own timeout. Snapshots
still wait.

**Cost.** After an undetected rollback, a learner on such links or on a full disk scores with the image's model until it
has caught up.

**Tests.** `test_restart_on_a_full_disk_keeps_scoring` and `test_state_that_never_arrives_stops_scores_only_after_a_disk_loss`.
