# Two members that lost their disks served the untrained model

**Found by** an independent tester.

**Symptom.** Two of five members lost their disks, and started while the others were unreachable. After 8 s, both served snapshots with
a gain share of -0.01, where they had served 0.61.

**Cause.** Every member may have lost its disk, so a lost state counted as current after 40 rounds with any neighbor.

| Option | Verdict |
| --- | --- |
| Wait while `Quorum` pauses | It ignores stopped members, and times out after 6 minutes. Both may have the only model. |
| Wait for every member | One member that has left would block the recovery from a general loss. |
| Wait for over half of the roster, or for neighbors that serve a state | Chosen. |

**Fix.** In `StateExchange._merge_full_states`. The timeouts start again once most members are reachable, because those may be joining too.

An independent tester found that this stopped every alliance of 12 or more members for good after a general restore. The count of reachable members has only those
that release, so each waiting learner saw just its neighbors, and the tests had at most 9 members. A learner that has had to wait now adds itself to that count.

The same tester found two more faults. A waiting learner kept its first answers, so it refused for good beside neighbors that had trained since: it now asks again every 100 rounds.
And it adopted the untrained state of members that had never trained, because idle cycles add some information.

That one is still open. Requiring more than `CLEAR_MARGIN` at the longest half-life fixed it, but the waiting learner is a silent neighbor, so a pair beside it has no majority to merge.
In one of five runs, the pair's intercepts then stayed 2.4 apart. Waiting as a listener would hide it from the count of reachable members. So a learner adopts whatever most of its neighbors serve.

**Cost.** After a known loss, a learner answers 503 for as long as half of the roster is unreachable and no neighbor has a trained state that it
can adopt. That includes a restored learner whose neighbors are all behind it. If the others have left for good, remove them from the roster.
The status shows `no_quorum` meanwhile, and rows wait: three wiped members of seven shared as many after the heal as before the fix.
A majority that lost its disks still continues without the minority.

**Test.** `tests/core/test_wiped_minority.py`. `test_restart_adds_no_information_to_an_upgraded_state` relied on a restored minority that serves its
old state. Its restored pair now first meets a third member.
