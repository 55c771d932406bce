# Kernels for the cycle's stages

## Problem

The shared model took 795 µs of a learner's 4,600 per round, and adding rows 98. The aims were 400 and 55.
Most of it was about 450 NumPy calls per cycle on 500 elements. Such a call takes about 4 µs on cold
code, and the first one of a wake-up about 100.

## Method

Two alliances of 20 real learners ran at the same time on a busy machine, with a sampling profiler, from
round 150 to round 325. Their noise was scaled to close as many windows as 600 members. Only the two
columns of one run compare. A stage that did not change differs by up to 20% between them.

## Changes

Microseconds per round. Each row is one change's own stage.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| Rows are added by field, in blocks of 128, with no unpredictable branch | 1 | 103 | 72 |
| Windows are found and closed in `_windows` | 1 | 58 | 25 |
| A cycle is counted in one pass | 1 | 33 | 10 |
| Noise is drawn and added in `_mechanism`, for windows and groups | 1 | 86 | 43 |
| The averaging decodes runs of equal columns, in blocks of 256 instead of 64 | 1 | 142 | 113 |
| The merge does too, and lists disputes in `_states` | 1 | 83 | 60 |
| Votes and summaries are encoded in `_states` | 1 | 58 | 44 |
| Flows start in a kernel, and a parameter's long flows are adjacent | 1 | 67 | 51 |
| A neighbor's columns stay bytes, and its codes are a plain tuple | 1 | 111 | 85 |
| The posterior in `_posterior`, 32 windows at a time | 2 | 128 | 11 |
| Common errors in `_update` | 2 | 38 | 7 |
| Observations in `_update` | 2 | 20 | 8 |
| Exposures in `_update` | 2 | 13 | 8 |
| A member's weights in `_contribution` | 2 | 55 | 27 |

Run 1 also had the posterior's kernel, and the shared model fell from 988 to 705. Run 2 compared the last
five rows with a tree that had the first nine: 962 and 756. Together that is about two thirds of the
start, or 530 of the 795. The aims are missed.

## Wrong guesses and failures

- Adding rows seemed bound by cache misses on five arrays. But 2,100 rows took 591 µs warm and 725 cold:
  the cost was branches on each value. By field they take 237 and 433.
- Prefetching all buffers of a mixing step cut a cold loop from 74 to 63 µs. Real learners showed no gain
  (142 and 147), so it was removed. The step takes 25 µs warm.
- Computing the information's decay in Python floats gained nothing that could be resolved. Its cost is
  that of a wake-up's first NumPy call, which moves to the next stage.

## Results are equal up to rounding

Each kernel has a NumPy twin in the tests. With the first nine changes, 24 members in lockstep published
the same weights as before for 20 cycles, to one code of a vote. Later, runs diverge, because a window's
closing is a threshold. Rounding therefore decides whether one seed has an [undone step](agreed-steps.md).

Ten such steps were traced. In nine, the members that stepped expected a lower SNR than the others,
because their window was younger or their exposure lower. Their floor on the variance was then up to 20
times lower, on equal sums. Sending disputed exposures and variances again, like weights, did not help: 28
undone moves in 12 runs, against 18, and six times as many disputes.

## What remains

The mixing steps take a fifth. The limits of a step, the prior, the limits on a member's own sums and the
merge's decisions stay in Python, because they are policy that members audit. Each takes 2 to 5%.
