# Replaying the sample through Kalman filters

A first version, called *the patch* below, lost on its tail and its cost. The sections from [A second round](#a-second-round) on describe the product.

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

## The patch on seeds that were not tuned on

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

## A second round

The patch's tuning set had few small members, and its worst cases had under 40 frauds. The second set has family seeds 0 to 9, card-testing and standard seed 0, and 120 further
members with 6 to 120 rows per second: 251 in all. Each cell has the mean excess over the best alternative, the members over 2% behind, and the worst.

| Variant | Prompt labels | Reports after 20 s |
| --- | --- | --- |
| The old design | +0.16%, 24, 13.4% | +0.67%, 37, 12.4% |
| The patch, with the rarer refits below | -0.14%, 30, 11.2% | +0.02%, 31, 13.4% |
| A coordinate search over 49 constants, with a penalty on each member's excess over 0.5% | -0.30%, 21, 10.0% | -0.17%, 23, 10.2% |
| With the constraints below: the product | -0.25%, 20, 10.2% | -0.09%, 20, 9.0% |

The search lowered the merchants' variances, tied each field's shares together, and let a flood count as 12 frauds for other parameters instead of 3.
Three tests refused parts of that. At 12, one flood beside a single ordinary fraud took an irregular feed's gain share from 0.85 to 0.04, so it is 6. Simultaneous floods
share that term twice, and the slowest merchant filter keeps more variance, or a campaign at 150 terminals lowered the others' gain.

The stored samples of formats 3 and 4 must score within 10% of their writers. That fixed the intercept's precision (30 to 4) and the small fields' variance, at a cost of about 0.02%.
**Their margins are under 2%**, so they show compatibility for those rows only. On larger members, scores do change at the upgrade ([figures](../docs/reference/formats.md)).
The test had scored after a resend with new times, and so raced with two refits. Once those had run, the old design missed its limit too. It now scores first.

Wrong guesses about the live filter, on 131 members with prompt labels and rare refits:

| Change | Mean loss |
| --- | --- |
| Variances that return to those of the fit | +0.11% |
| 1.6 times the large fields' variances | +0.28% |
| A merchant's variance that grows with its squared weight | No change, and a lasting campaign scored half of its rate |

## Cost

A large member's live filter sees every row, and a refit only a sample. At 1,500 rows/s, a fresh fit for each score was 0.3% *worse* than the filter. So such a member needs few refits.

| Change | Gain by itself |
| --- | --- |
| Intervals, and the snapshot's change that causes a refit, grow with the rows | With prompt labels, 0.58 of the time for members with over 200,000 rows, and no loss on the standard workload |
| A new report waits 48 rounds instead of 24, and one more per earlier fraud instead of per three | 0.55 of the time with reports, at the same mean loss |
| The blend samples controls in proportion to their scores | 14 to 6 ms of a refit of 48 ms |
| One Newton step for a control that moves little, and forecasts that are summed in the kernel | 10.9 to 8.3 ms |
| A merge skips the rates of statements while they cannot matter, and computes its hashes once | 8.8 to 4.6 ms |
| The weights follow the snapshot only when they are read | 36 to 13 us per round |
| Queued batches are added as one | None measurable: 69 to 65 us per round |
| A file that outpaces the refits is fitted after each growth by a quarter | Under 20 refits for 100 batches |

Forty real learners at 1,500 rows/s, half of them with each design, spent 601 and 610 us per round in the old local model and 358 and 362 in this one, over their first 300 rounds
(two runs, thread CPU time). That is 0.60, where the aim was 0.5. Refits take 160 us of it, merges 85 and new rows 100. A replay of 3,000 rounds took 0.48 to 0.53 of the time.
A queue of 32 batches, with a higher limit on the snapshot's change while rows are filtered, gave 0.58 and cost 0.04% of loss, so it was left out.

The status's second blend still takes 3 ms of each refit. Computing it on demand would hold 3 MB of forecasts, and run on the event loop.

## Frauds without their offsetting rows

The live filter stepped on each report, and only later transactions stepped back. A week's reports in batches of ten made all scores 1.65 times too high until the next refit, and a backfill 139 times.
Every test of a file had used one batch, and the benchmarks' reports came amid transactions. Labelled frauds without other rows gave up to 89 times.

A lower limit for a refit would only shorten the error. Such frauds now move each merchant by log((1 + v c) / (1 + v n s)), for its variance v, its count c among the n frauds since the fit, and its
expected share s. That keeps the level for any n and any batching. It costs 0.21% of loss with reports on the tuning set, where the product is now at +0.12%, 25 and 8.4%. A variance factor of 5 instead of 2 gained nothing.
Frauds that are most of the new rows also cause a refit, after each growth by a quarter. So does a run of 32. Legitimate rows that precede their frauds lower the level meanwhile, to 0.34 in a test, where the old design had 0.54. Filtering those frauds overshot to 1.76.
Labelled frauds that come singly between live batches still look like a rise of the rate until the next refit.

## Result

Family seeds 30 to 37 with 12 members and uneven seed 30 with 24 were not tuned on. The 103 members were replayed as in `benchmarks.local_alternatives`, with holdouts of 8,000 rows.
Both designs are compared with the best of the snapshot, the old design alone and the plain learner.

| | Prompt labels: old | Product | Reports after 20 s: old | Product |
| --- | --- | --- | --- | --- |
| Mean excess | -0.01% | -0.16% | +0.42% | +0.23% |
| Members over 1% behind | 7 | 6 | 21 | 20 |
| Over 2% | 3 | 2 | 9 | 7 |
| Worst | 5.2% | 3.7% | 9.0% | **9.9%** |

The three worst with reports have 3 to 7 frauds and a snapshot that is two to four times too high, which the floor for incomplete reports follows. The aim of 99% within 1% is missed.
On the compromised terminals of `benchmarks.card_history 11 12`, **average precision fell** from 0.377 and 0.420 to 0.326 and 0.360, and with the trees from 0.627 and 0.635 to 0.609 and 0.619.

For the main job, a learner without noise on the rows of 100 members stood in for the snapshot (seeds 70 and 71, 24 members, 3,000 rounds). The mean excess over it fell from 0.65% to 0.40%, and the
worst from 1.1% to 0.7%. `benchmarks.local_long_history 1 2 3 4` gives 0.624, 0.640, 0.739 and 0.630.

## Regressions, and their causes

**Scores at the upgrade** are in [local-upgrade.md](local-upgrade.md#the-same-rows-another-fit). The samples no longer constrain the two constants above, so I restored them: the intercept's precision to 30, and the small fields'
variance to the patch's 0.07. On 43 tuning members the mean excess fell from 0.27% to 0.12% with prompt labels, and from 0.74% to 0.69% with reports. But the first then failed one test of the gain share (0.643 of 0.65),
and the second two others (0.9843 of 0.985, and 0.759 of 0.760). Both stay as they were.

**An appended field** lowered a small member's scores by 12% at the restart. All earlier rows have its missing value, which was a second intercept. The filters now skip that value, and the change is under 2%.

The 40% in a young alliance had another cause than we thought. Removing the level from the new field's weights left it at 0.57, and one of the two members lacked the column. The restart caused a refit under a snapshot
with a deviation of 0.29. At 0.30 the floor is 0.95 of its level, and just below it was the untrained one. The floor now moves between the two with the variance, and the lowest member scores 0.88. The tuning set's mean excess with reports rose from 0.70% to 0.74%.

A learner that gained a field late, as from an old backup, set the field's shared weights to 0 for three label delays. It now only withholds its own values for that time.

**Rows that are sorted by label** lowered the level only in the live filter. It now takes no step once eight expected frauds in a row have not come.

| Legitimate rows after 120,000 | 2,000 | 6,000 | 20,000 | 60,000 |
| --- | --- | --- | --- | --- |
| Level before | 0.89 | 0.78 | 0.57 | 0.34 |
| Now | 0.89 | 0.87 | 0.87 | 0.87 |
| After a refit, in both | 0.97 | 0.99 | 0.98 | **0.08** |

**The terminals' average precision is not fixed.** The merchants' weights were blamed, which was mostly wrong. These are fits to the same samples of tuning seeds 100 and 101:

| Fit | Average precision | Loss on seed 100 |
| --- | --- | --- |
| The product | 0.335, 0.369 | 0.0394 |
| That of 0.5.0 | 0.370, 0.405 | 0.0401 |
| The product with 0.5.0's merchant weights | 0.321, 0.364 | 0.0401 |
| 0.5.0's with the product's merchant weights | 0.348, 0.389 | 0.0392 |
| The product with ratios on exact row counts for its merchant weights | 0.305, 0.352 | 0.0402 |
| The fourth filter's decay halved; doubled | 0.327, 0.360; 0.299, 0.327 | 0.0397; 0.0407 |
| A flood's source takes only the fourth filter | 0.345, 0.380 | 0.0391 |
| Six passes instead of two | 0.342, 0.376 | 0.0391 |

Large amounts are always fraud there. Their bins have 773 sampled frauds and three immature controls, and 0.5.0 gave the amount's field 3.5 for them where the product gives 1.5. A control stands for 55 rows, so the sample can hardly tell a rate of 30% from 100%.
Release 0.5.0 counted each control in full, which is overconfident and right in this case. The exact row counts could tell, by reweighting each value's controls. That was not built.

**Removing the floor** does not bring members nearer to their best alternative. With reports, 14 of 43 stay over 1% behind, and 10 instead of 7 are over 2% behind.

### On fresh seeds

| Measurement | Result |
| --- | --- |
| `benchmarks.local_alternatives DIRECTORY family:{50..57}:12 uneven:50:24`, prompt labels | 11 of 96 members over 1% behind; the worst 2.7% |
| With reports after 20 s | **31 of 96, and the worst 25%.** With the floor's earlier step, 29. The six worst are one alliance, behind only the plain learner. |
| `benchmarks.local_long_history 11 12 13 14` | 0.603, 0.590, 0.748, 0.697; the plain learner 0.695, 0.660, 0.676, 0.705 |
| `tests.local_model.irregular_feeds 9700000 2000` | 0.43 to 2.3 times the rate. Five miss their limits, as they did before these changes. |
| `benchmarks.card_history 21 22`, stolen cards | 0.722, 0.735; LightGBM 0.733, 0.741 |
| Compromised terminals | **0.619**, 0.628; LightGBM 0.656, 0.634 |
