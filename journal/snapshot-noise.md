# Noise bursts in the snapshot

## Problem

One of three default runs with 1,000 learners broke P5 without any fault: one member's disagreement
was 0.163 at round 2,800, against a bound of 0.15. The reported `disagreement_max` averages six rounds,
and was 0.109 to 0.125, so it had hidden how close single rounds came.

The study network reproduced it. With 1,000 members on seed 0, sampled every 50 rounds from round 500,
the largest disagreement was 0.179 and the median member's 0.06.

The guess was a heavy member. It was wrong: the worst member had 1.2 times the root mean square rate.
78% of its squared disagreement was one merchant with 4.7% of all rows. Its own and its neighbors'
draws had pushed that weight the same way for 20 rounds, and the snapshot took this for a jump and
followed it. The jump threshold had been tuned in the centralized surrogate, on one typical learner,
where such a tail costs nothing.

## Options

Each learner's state, releases and increments were recorded once (600 members, seed 3, rounds 1,400 to
2,400), and the averages replayed on the 2,500 busiest parameters by a one-off script. The snapshot
did not feed back into the steps.

| Snapshot | Largest disagreement | True share, worst 1% | Median |
| --- | --- | --- | --- |
| `JUMP_PER_NOISE` 7 | 0.152 | 0.8765 | 0.8787 |
| No jumps at all | 0.090 | 0.8769 | 0.8776 |
| `JUMP_PER_NOISE` 20; 40; 80 | 0.119; 0.106; 0.098 | 0.8775; 0.8782; 0.8784 | 0.8791; 0.8792; 0.8792 |
| `NOISE_SMOOTHING` 0.15 instead of 0.04 | 0.145 | 0.8776 | 0.8793 |
| Minus 0.3 of the own increment | 0.115 | 0.8767 | 0.8788 |
| The neighbors' median instead of the own state | 0.105 | 0.8776 | 0.8793 |
| The neighbors' median, 40 and 0.1 | 0.079 | 0.8791 | 0.8797 |
| **Minus 0.25 of the own increment, 40 and 0.1** | **0.078** | **0.8787** | 0.8794 |

The median is slightly more accurate. It was not built, because it reads the releases before the flow
limits, and needs a sum per link.

## Retuning the step

The step detects change in the snapshot, so the snapshot's noise had been raising all steps. That was
useful at epsilon 1. Study network, 600 members, seed 3, worst 1% over rounds 1,200 to 2,400:

| Rule | Gain share, epsilon 4 | Epsilon 1 | Largest disagreement, epsilon 4 | Epsilon 1 |
| --- | --- | --- | --- | --- |
| Before | 0.9268 | 0.8461 | 0.114 | 0.122 |
| The new snapshot alone | 0.9300 | 0.8433 | 0.068 | 0.073 |
| And boost variances 0.003 and 0.008, from 0.0065 and 0.02 | 0.9306 | 0.8470 | 0.078 | 0.086 |
| Those, and `STEP` 0.16, from 0.13 | | 0.8516 | | 0.112 |
| Those, and `BASE_COUPLING` 3, from 2.2 | 0.9305 | 0.8512 | 0.091 | 0.102 |
| Those, `BASE_COUPLING` 3.6 and `COUPLING_SIGNAL` 10, from 5.2 | 0.9308 | 0.8495 | 0.083 | 0.089 |

The product has the third row.

## A retuning that was reverted

`BASE_COUPLING` 4 with `COUPLING_SIGNAL` 10 and `EARLY_COUPLING_BOOST` 3, a little beyond the last row,
was committed first (95687fa). It had been judged on one seed and on rounds before the evaluated ones.
The simulator then gave 0.9364 on seed 0, against 0.9394 before any of this. With 32 members it lost
0.005, and the lowest true share of `meshwell study robustness` fell from -0.032 to -0.043.

So seed 0 decided the revert, and its figure is not independent of the tuning. On it, the study network
gives 0.9410 with the new snapshot alone, and 0.9408 with the lower boost variances too.

On real processes, seed 2 then gave 0.8934 in one run, against 0.898 for release 0.1.0 and 0.9009 in the
simulator before this change. Noise, the snapshot and the per-link send delays were not separated.

Three further runs of each case, at 51ab5ef, gave the figures in [algorithm.md](../docs/concepts/algorithm.md). The single
run at epsilon 1, 0.8699, had been on the high side: noise moves that case by 0.005, not the 0.001 assumed.
