# Replaying the sample through Kalman filters (open)

This design is not in the product. `experiments/local-replay/replay.patch` has it, with its tests, and the last section says what it lacks.

## Problem

The refit of [local-refit.md](local-refit.md) was behind its alternatives. On 90 days with nightly reports, the model alone had 0.51 of the true
model's gain, and a plain online learner 0.65. With reports after 20 s, 23 of 90 members were over 1% behind the best of the snapshot,
training alone and that learner, and the worst 18%. A restart changed a small member's scores by 70%.

The small sample was blamed. That was wrong:

| Gain share on two such histories (tuning seeds 100 and 101) | | |
| --- | --- | --- |
| The ridge regressions, ratios and blend | 0.510 | 0.508 |
| 8 times the controls | 0.528 | 0.549 |
| Also 4 times the frauds, at 7 times the CPU time | 0.564 | 0.617 |
| That sample, and only the regression | 0.454 | 0.442 |
| The plain learner | 0.647 | 0.626 |

The regression was static: it averaged over campaigns that had ended. The ratios, a test for drops, a second fit for floods and three bounds on the level each patched that.

## Options

| Option | Verdict |
| --- | --- |
| Exact sums over all rows | Not built. A logistic gradient has no sufficient statistics, and sums under the model at arrival depend on the order. |
| An online learner beside the refit | Not built, for the same reason. |
| **Replay the sample, which is sorted by time, through filters** | Built. It is a function of the set of rows, and its forecasts validate the blend on three quarters of the frauds instead of a fifth. |

## Steps

Each figure is the change in loss, in percent, against a fresh fit of the old design. The tuning set has 72 members of family seeds 100 to 111 in alliances
of 12, with prompt labels and with reports after 20 s, and a history of stolen cards and fraudulent terminals with reports after 7 days.

| Change, in order | Prompt | Reports | Terminals |
| --- | --- | --- | --- |
| Four filters with fixed variances (42 members) | +0.20 | +0.38 | -1.6 |
| The fields' variances from earlier passes (54 members) | -0.22 | -0.01 | +0.4 |
| Eight filters, and a flood counts in full for its own merchant | +0.04 | +0.24 | +23.9 |
| A variance that grows with the weight; a forecast decays up to its own time | -0.26 | 0.00 | -7.7 |
| Slower rates, three passes | -0.51 | -0.32 | -7.0 |
| The level departs from that of all ordinary rows only on evidence; the blend's shares are coupled | -0.58 | -0.94 | -5.4 |
| An unreported fraud is a control in the likelihood | -0.65 | -0.94 | -7.7 |
| A coordinate search over 44 constants | -0.88 | -1.13 | -10.5 |
| Evidence decays instead of the weight; a test for drops; a second search | -0.91 | -0.95 | -5.0 |
| Two passes with Fisher scoring, and one filter whose weight decays: the patch | -0.85 | -0.93 | -3.3 |

The last two steps lost a little here, and were needed for other cases:

- A weight that drifts at random made a busy merchant's lasting campaign score 0.6 to 1.3 times its rate. With decaying evidence it is 0.9 to 1.03.
- Without the test for drops, the level after a campaign's end was 1.6. With it, 1.0. It also works with reports, since it uses the same likelihood.
- MacKay's update hardly lowered a variance in three passes, so an exact snapshot lost 2.4% of its gain.
- With only decaying evidence, terminals that are wholly fraudulent for four weeks cost 15% more loss than before. Few of their controls are sampled, so only time shows
  that they were cleared. The filter whose weight decays leaves about 5% on one seed. **That regression remains**; the old ratios used each terminal's exact row count.
  Full weights of the controls in the blend removed most of it, but scored stolen cards without delay 1.26 times too high.

The bound on the level then changed nothing in 314 irregular feeds, and was deleted.

## Between refits

One filter continues with the blend's variances. Times 0.4 and 2.2, they cost 0.3% and 1.2% with prompt labels. It now also takes reports: transactions count as
legitimate only until they have paid for the reports so far, so the level cannot fall between two files.

Each parameter follows the share of a snapshot's change that the fit left to the snapshot, instead of a fixed 60%, and the level is tracked on 512 rows. A small sample is refitted after
a smaller change. In the test of [local-moving-snapshot.md](local-moving-snapshot.md), the largest change of 5,000 logits at a restart is 0.04, and 0.05 and 0.11 on two more seeds.
**With 30,000 rows it is still up to 0.66**, while a snapshot goes from nothing to the truth in 70 rounds: the blend then changes its parts. A fourth of the threshold gave 0.24, for twice the refits.

## On seeds that were not tuned on

`python -m benchmarks.local_alternatives DIRECTORY family:{0..9}:12 uneven:0:32 card-testing:0:24 standard:0:24`, with 143 members. Here both designs
are compared with the best of the snapshot, the *old* design alone and the plain learner. CPU times are from one run each, side by side on a loaded machine.

| | Prompt labels: old | Patch | Reports after 20 s: old | Patch |
| --- | --- | --- | --- | --- |
| Mean excess | 0.01% | -0.52% | 0.66% | -0.11% |
| Members over 1% behind | 15 | **23** | 37 | 23 |
| Over 2% | 9 | **11** | 16 | 14 |
| Worst | 7.9% | **9.9%** | 12.5% | **15.4%** |
| CPU time | 56 s | **64 s** | 135 s | **157 s** |

| `python -m benchmarks.local_long_history 1 2 3 4` | | | | |
| --- | --- | --- | --- | --- |
| Old | 0.499 | 0.504 | 0.622 | 0.503 |
| Patch | 0.619 | 0.626 | 0.728 | 0.623 |
| Plain learner | 0.606 | 0.588 | 0.742 | 0.603 |

Of 800 irregular feeds from seed 7,700,000, one missed its limits, at 4.7 times the rate. The patch has 305 fewer lines of source. Seven expected failures pass: the restart
of a small member, 150 reports at one terminal (three), two irregular feeds, and replayed reports without dates.

## What it lacks

- **The tail is no better.** The tuning set's worst member was 5% behind, so the constants overfit it. The worst new members have 14 to 64 rows per second, mostly with floods.
  A refit before each score repairs one of them (family seed 6, member 2: 15.4% to -1.4%), and not another (seed 9, member 11: 11%). Limiting the live variances to 1 changed neither.
  Try the fixed `SOURCE_SHARES` first, and a live filter that knows the sources of floods. The aim of 99% within 1% is far off.
- **It costs 15% more CPU time.** The second blend, which only the status needs, is about a fifth of a fit.
- **`test_learner_continues_from_the_data_directory` fails for the samples v3, v4 and v5.** In v3, "online" scores 0.637 against a limit of 0.63; its 338 rows have 0.615.
  In v4, "chip" scores 0.0087 against 10% over the writer's 0.0076; its 1,254 rows have 0.008, and the generator 0.01. v5 can be regenerated. Constants that brought v4 within its limit
  cost 0.17% with reports and left v3 outside, so they were not taken. Starting the second pass from the first one's weights changed nothing. The test is unchanged.
- The main job, the whole test suite and `benchmarks.local_cards` have not run with it. After the last change of `SOURCE_SHARES`, only the tests of floods and campaigns ran again.
  The README, the changelog and the figures in the docs describe the old design.
- The floor for incomplete reports is unchanged, and so is [its limit](local-late-reports.md). Three irregular feeds stay 3 to 8 times off.
