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
| Refuse sums that cover under a quarter of the members | No effect with 136 learners. It may prevent the bad snapshots below, which only the full size shows. |

## What remains

1,125 learners on 24 cores, which is 1,500 on 32, still collapse: a gain share of 0.01, 99.8% of the rows shared, and two members that served no snapshot in time. That run lacked the third change.
One snapshot had a gain share of -0.20, for an untraced reason. A learner used 3.9 ms per round with batches at their lowest rate, and the test bed took the rest of the 4.3.
So the rounds themselves must be shed, as the [stride](round-stride.md) does.

**Tests.** `test_a_learner_that_skips_rounds_catches_up_at_once`, `test_merges_among_learners_that_skip_rounds_undo_no_served_update`, and `test_assessment_builds_no_filter_and_leaves_the_state_unchanged`.
