# Learning after a heal

## Problem

With 24 of 32 members each alone from round 100 to 1,000, the worst 1% were 0.025 behind the run without the partition,
500 rounds after the heal. P5's bound is 0.02. Seeds 1, 3 and 4 were worse.

For its first 128 cycles an alliance has shorter windows, because it needs an early estimate of every weight. That age
came from the clock, so an alliance that had spent those cycles apart lacked both the estimates and the short windows.

## Options

The simulator, standard workload, epsilon 4. Gain share of the worst 1% at round 1,500, one run each, so differences
of about 0.01 mean little. Rows marked * are given the heal's cycle, which no learner knows.

| | Seed 3 | Seed 4 |
| --- | --- | --- |
| No partition | 0.824 | 0.842 |
| Before: a fortieth of the deferred cycles enters per cycle | 0.796 | 0.789 |
| The newest deferred rows first | 0.790 | 0.783 |
| No `fit_own_sums` after the heal | 0.803 | 0.782 |
| * A least coupling of 0.5 over the cycles since the heal | 0.802 | 0.805 |
| * No window over 32 cycles | 0.839 | 0.812 |
| * A young alliance's couplings | 0.823 | 0.829 |
| A twentieth per cycle | 0.821 | 0.809 |
| A fifteenth per cycle | 0.843 | 0.794 |
| **A twentieth, and the state's age with a factor of 1.2** | 0.841 | 0.816 |
| A twentieth, and a factor of 0.6 | 0.825 | 0.820 |
| A twelfth, and a factor of 0.8 | 0.814 | 0.811 |

The *state's age* is the alliance's, times `(factor * mean gain + 1) / recent gain` if that is below 1. It follows from the
merged information, so it needs no message. The margins keep steady, idle and sparse alliances at their true age: runs
without a fault have the same gain shares as before on seeds 0 to 2.

## Results

Loss against the run without the partition, at 500 rounds:

| Shape | Seeds 0, 1, 2 |
| --- | --- |
| 24 alone, before | 0.025, 0.035, 0.005 |
| 24 alone | 0.001, 0.019, -0.016 |
| All 32 alone | 0.001, -0.020, -0.002 |
| Halves | 0.000, **0.028**, -0.001 |
| 8 islands of 4 | **0.070, 0.051, 0.034** |

The faster catch-up costs agreement while it lasts. With 24 alone on seed 1, disagreement is 0.16 at 100 rounds and 0.13 at
150, against 0.02 and 0.03 before. With all alone it reached 0.58 at 100 rounds. All twelve runs are within 0.15 at 150.

## What remains

The bound still fails for islands, on some seeds for halves, and on seed 4 with 24 alone (0.026). Before the change, islands
lost 0.055 and 0.072 on seeds 3 and 4, and halves 0.006 and 0.029. A side that stays connected releases its rows, and the
merge [averages what the sides learned](heals-at-600.md#what-remains).

The runs with all members alone show that deferring a minority side's rows too would meet the bound. A lasting loss of members
would then only delay rows by 256 cycles. It was not built: such a side would stop training its shared model for that long.
