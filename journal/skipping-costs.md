# Skipped rounds spread disagreement, and made the next ones costlier

## Problem

A host that had begun to skip rounds kept skipping at a load that it had carried before. Its members disagreed by up to 0.95, and a snapshot went back by 0.00085.

## Causes and changes

| Cause | Change |
| --- | --- |
| A learner that had skipped a round requested full states only once in 150 rounds. So it served an old snapshot for up to 30 s, and assessed its neighbors' leading votes in every cycle. One such learner sets the peak disagreement: 0.76 in a run whose other learners were well. | That limit is removed. Each link's own limit of one state per 25 rounds remains. |
| Each assessment built a second `InformationFilter`, and took 3.8 ms. | It adopts the vote in place and restores the state, in 1.1 ms. |
| A cycle whose sums were refused still added the gain for recency. So the states that lacked a minority's update passed for newer ones, and each merge was published until the update was gone. | A learner that skips rounds adds no such gain. |

## Results

Two cores of a busy machine, tmpfs, 300 rounds. Each pair ran at the same time, once. The second of a pair also has the [new pacer](pacing-recovery.md), and the first pair lacks the third change.

| Learners | Assessments in seconds 10 to 40, ms per round | Peak disagreement | Gain share |
| --- | --- | --- | --- |
| 116, at the limit | 0.22; 0.01 | 0.60; 0.24 | 0.63; 0.74 |
| 136, beyond it | 0.35; 0.13 | 0.18; 0.16 | 0.00; 0.00 |

By itself, the first change did not lower the cost: with 120 learners, assessments still took 0.3 to 0.6 ms per round.

Random waits for a core did not reproduce the snapshot's return in 120 simulated runs. It needs one update that a minority applies, and none after it. With that scripted, snapshots changed up to 24 times in 32 runs,
and the checker flagged one run. With the change, no snapshot changed more than twice.

**Costs.** With 136 learners, 2.5 times as many full states were sent. If every learner skips rounds, the snapshots stay apart by that last update, instead of converging to the older state.

## Tried and dropped

| Variant | Outcome |
| --- | --- |
| Wait for frames only if two or three are missing | With 102 learners, both collapsed, and the unchanged code did not |
| Retry within a whole round, or later the longer the wait for a core | Fewer retries and quicker scores, but fewer neighbors mixed and more skips |
| Remember a skip for 16 rounds instead of 50 | A peak disagreement of 0.49 instead of 0.27 |
| Background work only once per cycle while rows wait | Not resolved |
| Open no clock ballot while skipping | No ballot was open in the traced runs |

## At full size

`meshwell bench --members 1125 --rounds 300 --seed 145` on 24 otherwise idle cores, once each. That is the load of 1,500 learners on 32, which did not fit into 62 GB.

| | Gain share; lowest of any snapshot | Peak disagreement | Rows shared, % | Ack p99, s | Violations |
| --- | --- | --- | --- | --- | --- |
| The first two changes, and pacing by lag | 0.01; -0.20 | 0.62 | 99.8 | 97 | 2 members served no snapshot in time |
| **`6218625c`: all three, and the chosen pacer** | 0.72; **-0.39** | 1.03 | 100 | 22 | 0 |
| The same, refusing sums that cover few members | 0.72; -0.03 | 0.62 | 100 | 18 | 0 |

What ended the collapse is not resolved. In the last two runs the kernel's writeback throttle held back the batches, which may have helped, so **this load is at the limit, not within it**.

A learner whose neighbors skip rounds need not skip any itself, and then applied sums of a few members. That probably made the bad snapshots, which no small run showed.
So `experiments/skipping-costs/covered-members.patch` makes an overloaded learner refuse sums that cover fewer than 128 members and under a quarter of the reachable ones.
It was rejected, because slow links alone give such sums. An independent tester ran 16 members with links of 300 ms, whose rounds were up to 0.12 s late, but never skipped.
The patch lowered their gain share from 0.54 to 0.27, while all rows counted as shared. A fix should use the cause: a link's frames show which rounds the neighbor skipped.

## What remains

A later run without the patch had a lowest gain share of -1.54, against -0.26 before this work, when nothing was learned.
The lowest snapshot is far below the limit of -0.02, and the disagreement is high. Beyond this load, the rounds themselves must be shed, as the [stride](round-stride.md) does.

**Tests.** `test_a_learner_that_skips_rounds_catches_up_at_once`, `test_late_rounds_do_not_discard_the_unevenly_mixed_sums_of_slow_links`, `test_merges_among_learners_that_skip_rounds_undo_no_served_update`, and `test_assessment_builds_no_filter_and_leaves_the_state_unchanged`.
