# Two members that lost their disks served the untrained model

**Found by** an independent tester.

**Symptom.** Two of five members lost their disks, and started while the others were unreachable. After 8 s, both served snapshots with
a gain share of -0.01, where they had served 0.61.

**Cause.** Every member may have lost its disk, so a lost state counted as current after 40 rounds with any neighbor.

| Option | Verdict |
| --- | --- |
| Wait while `Quorum` pauses | It ignores stopped members, and times out after 6 minutes. Both may have the only model. |
| Wait for every member | One member that has left would block the recovery from a general loss. |
| Wait for over half of the roster, or for a neighbor's trained state | Chosen. |

**Fix.** In `StateExchange._merge_full_states`. The timeouts start again once most members are reachable, because those may be joining too.

An independent tester found that this stopped every alliance of 12 or more members for good after a general restore. The count of reachable members has only those
that release, so each waiting learner saw just its neighbors, and the tests had at most 9 members. A learner that has had to wait now adds itself to that count.

**Cost.** After a known loss, a learner answers 503 for as long as half of the roster is unreachable and no neighbor has a trained state that it
can adopt. That includes a restored learner whose neighbors are all behind it. If the others have left for good, remove them from the roster.
The status shows `no_quorum` meanwhile, and rows wait: three wiped members of seven shared as many after the heal as before the fix.
A majority that lost its disks still continues without the minority.

**Test.** `tests/core/test_wiped_minority.py`. `test_restart_adds_no_information_to_an_upgraded_state` relied on a restored minority that serves its
old state. Its restored pair now first meets a third member.
