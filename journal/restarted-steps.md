# Disagreement long after a restart

## Problem

On 20 of 10,000 random seeds, members disagreed by 0.15 to 0.26, at 150 to 401 rounds after the last fault. The guess
was that a part of the state, or the published scale, stayed apart. It was wrong: 18 traces show agreement, then a
peak that lasts one cycle. All 18 have the sparse workload and late labels.

A member that had joined during a window added 0.5 to the variance of its observation, and so took a smaller step.
Windows there last 64 cycles, and one weight has about a third of the rows. Two such votes start a
[hold](agreed-steps.md#holding-a-published-step), but only at the members that have both as neighbors. Some members
thus published a step of 0.3 to 0.7 and others held it, from nearly equal states.

## Options

6 or 9 members on `small` with late labels, of which a third crash in round 190. Seeds 3 to 18, at a06f38d.

| Peak disagreement in rounds 350 to 470 | Median | Highest |
| --- | --- | --- |
| Before | 0.132 | 0.266 |
| No holds | 0.032 | 0.083 |
| **No added variance** | 0.003 | 0.056 |

On 60 other random seeds of `small`, in every round from 100 to 359 after the last fault, the rounds over 0.15 fell from
14 to 0 of 15,600. A run's peak fell from 0.048 to 0.024 at the 90th percentile, and from 0.181 to 0.106 at most.
Those runs also planned by [the state's age](learning-after-heals.md).

## What remains

The peaks of seeds 103092 and 105073 (0.16 and 0.15) last one and two rounds. That suggests members that publish one
large step in different rounds. It was not traced, and not changed.
