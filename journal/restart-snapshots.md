# Three ways in which a restart served an older snapshot

All three were found by the project's own fault runs, and traced by a model that reviewed the merge. Any change reshuffles a run's
noise, so each schedule of faults was replayed with four noise seeds.

| How it showed | Cause | Fix | Result |
| --- | --- | --- | --- |
| Members without their disks adopted a worse state than a neighbor held (`test_rollbacks.py`, seed 36) | After a restart during a step hold, the weights came from the snapshot, which lacks the step, and the information from the state. The result outvoted the true holder. | The snapshot's summary stores the held weights: 8 bytes each, in the same format. | The state keeps the step. The seed [still fails](equal-information.md), for another cause. |
| An undetected rollback served the image's snapshot (random seed 305173) | Merges had lowered the information, so the state never counted as newer, and the wait of 28 rounds ended with the stored snapshot. | A merged state is published in the wait's last cycle. | 2 of 4 runs failed; now none |
| The snapshot's round fell after a rollback, isolation and a clock step of -4 s (random seed 302084) | The step was taken for the repair of a wrong clock. | Before the first snapshot, a step back of up to 250 rounds does not lower the round. An isolated starter whose clock really was repaired waits up to 50 s. | 3 of 4 runs failed; now none |

The tests are in `tests/learning/test_restarts.py` and `tests/simulation/test_joins.py`.
