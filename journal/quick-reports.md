# Joining gained nothing when fraud was reported a week late

With 600 realistic members, the snapshot had a gain share of 0.68, and so had a plain online learner alone. Noise was not the cause: a twentieth of it gained 0.01.
The reports were old when they entered. A day of their age costs about 0.03, whether it comes from the dispute, the share delay or a long window.

## Method

`experiments/quick-reports/surrogate.py` runs the product's filter on the exact sums of up to 600 members' noised and limited releases, without gossip or alarms. The median member has 2 rows/s,
the median report takes a week, and weights last 90 days. Figures are gain shares against pooled prompt labels on days 60 to 90. Choices were made on seeds 0 and 1, where a repeat differs by about 0.01.
All members use the report counts of one, and its cycles of 40 minutes reach the limit on closings, which costs about 0.01.

## Results

Seeds 111 to 113, at `529932f6`. Pairs are the mean and the worst.

| | 100 members | 600 members |
| --- | --- | --- |
| Share delay of five days, with [averaging only under pulses](report-pulses.md#averaging-only-when-pulses-are-measured) | 0.622; 0.609 | |
| Share delay of one day | 0.761; 0.750 | |
| And without slow reports at busy parameters: the product | **0.818; 0.789** | **0.853; 0.842** |
| The same at the true level | 0.834 | 0.867 |
| The median member alone, at the best of four drift variances, without noise or share delay | 0.665; 0.602 | 0.680; 0.637 |
| The product, with the delay declared as half; as double | 0.761; 0.743 | |
| No reports at weekends; a live feed in office hours | 0.734; 0.730 | |
| Half of the rows have 27% quick reports, and half 47% | 0.783 | |

**The aim of 0.85 is met at 600 members and missed at 100.** On the tuning seeds, pooling the quick reports without noise gives 0.89, so the share delay and spread leave little room. The rest
is noise, and a level that follows the fraud rate weeks late: the mean score was between 0.30 and 1.42 times that rate. No snapshot of the product's rows was below the declared rate.

`simulate.py` ran the real learners of `meshwell study production`, whose ten members are too small to cut many reports:

| Seed | 11 | 12 | 13 |
| --- | --- | --- | --- |
| Snapshot | 0.674 | 0.670 | 0.636 |
| The median member's local model alone | 0.502 | 0.492 | 0.541 |

With eight members, 15,000 rounds and ten times the fraud rate, which stands for a larger alliance, the real learners reached 0.798 on seed 14, and 0.758 without the cuts. The median member alone had 0.527.

**The floor is still missed** on the workload `family`, whose horizon turns the cuts off. With reports after 20 s, on seeds 3000 to 3079 of `experiments/common-errors/surrogate.py` at `edbf7de`, 16 runs were over 0.02 below
the declared rate. With the delay declared as half and as double, they were 17 and 15. With the right delay, the lowest were -2.8 and -1,465. The latter's final gain share is about 170, so its unit, the pooled gain, is probably near 0.

## The share delay

Five days let a nightly file skip a long weekend. One day suffices if overdue reports get [later instants](later-instants.md), which for them now last a week. That has a price: after a crash, a pause
or a downtime between two files, the next file's reports that were overdue by then train only the local model. This happens only to reports that have their own times and come over a day late. Its cost was not measured.
A shorter delay with a day's spread would gain 0.015 per half day, but by calculation turns an eighth of such a file into a pulse.

The time scale had been the label delay, and is now 1.5 delays, so it stays at 12 days. Drift over three delays gained 0.01 to 0.02. It also made stale weights look lasting, and one small alliance with fast drift fell
to -0.38. It now applies in proportion to the [scale](stale-labels.md). Of four such runs, one still reaches -0.04, and where weights last nine days all four reach -0.04 to -0.15, about as before.

## Slow reports

Seeds 0 and 1, with an exact share of quick reports unless stated:

| Design | 100 members | 10 members at 0.2 rows/s |
| --- | --- | --- |
| All reports | 0.78 | 0.55 |
| Only those within 8 days; within 5 | 0.84; 0.84 | 0.47; 0.38 |
| A weight that falls exponentially with the age | 0.81 | |
| Slow reports only at rare parameters and the intercept | 0.83 | 0.59 |
| Only at rare parameters | 0.85 | |
| Cut only in the large fields | 0.62 | |
| Measured share; slow reports in the windows that have a group | 0.83 | 0.56 |
| The same, but only gradients are multiplied | 0.75 | 0.55 |
| Measured share; a ramp in the parameter's exposure (chosen) | 0.83 to 0.85 | 0.53, so it is off there |

Fields that describe different times fight each other, which is why cutting only the large ones fails. A cutoff at 0.55 or 0.8 delays, shorter windows, and windows for campaigns gained nothing.

**Each member measures its own share.** One from the declared delay made scores three times too high when that was wrong. One for the alliance would take a member with slower disputes for one whose reports are missing. Two noised
counts need no feedback from the model, and no field in the shared state. A member that cannot measure its share uses all reports, which has no bias.

Wrong guess: that the exposure can decide where to cut. It falls at weekends, so the cuts ended exactly when no reports came, and the level was half the fraud rate. The volume of rows now decides.

**A risk remains.** A value whose frauds are reported more slowly gets too low a weight. The table's last row loses 0.035 to that, and still beats using all reports. Where fraud does not drift, it is only a loss, so a long
`drift_horizon` turns the cuts off. A share per parameter would need a fourth row in the shared state.

## One label regime was not adopted

A labelled row as a transaction with an immediate report would remove the second intercept, the scale and the change of feed. An earlier surrogate gave it the same gain share, but -1.5 under fast drift without the scale.
Measured ages do not replace the other two. They give the share of quick reports among those that have arrived, not the share of frauds that has been reported, and a new alliance needs that.
It was not built, and [the pause at a change of feed](change-of-feed.md) remains.

## Lasting weights are still withdrawn

`meshwell backtest` on 60 days of `tests/importer/simulated_terminals.py`, with four members, still reports snapshots that go back by 0.35. Its slope is between 0.6 and 0.89, so the scale rises once and falls again.

| Attempt | Result |
| --- | --- |
| A second scale for the small fields, which have the lasting weights of high amounts | Their slope is within 0.03 of the common one, or lower. Those amounts are too rare to count. |
| A slope weighted by the earlier frauds instead of the rows | It is up to 0.1 higher. The snapshot's log loss falls from 0.093 to 0.089, and it goes back by 0.47. |

The slope of a filter on its own past mixes persistence with noise and memory. A slow mean of each weight would separate the lasting part, and also needs that fourth row.

## Three further seeds

The results above do not hold on seeds 611 to 613, at `39e19476`. **The aim of 0.85 is missed at both sizes.**

| Seed | 611 | 612 | 613 | Mean | Mean at the true level |
| --- | --- | --- | --- | --- | --- |
| Exact sums, 100 members | 0.738 | 0.785 | 0.797 | 0.773 | 0.821 |
| Its median member alone | 0.576 | 0.599 | 0.637 | 0.604 | 0.613 |
| Exact sums, 600 members | 0.744 | 0.801 | 0.835 | 0.793 | 0.842 |
| Its median member alone | 0.527 | 0.588 | 0.630 | 0.581 | 0.597 |
| `simulate.py 10 0.2 22500 SEED` | 0.361 | 0.536 | 0.710 | 0.536 | |
| Its median member's local model alone | 0.337 | 0.480 | 0.636 | 0.484 | |

On exact sums, the late level costs 0.05: mean scores reached 1.9 times the fraud rate. The snapshot has not regressed, because seed 11 now gives 0.684. The local model alone has improved there, from 0.502 to 0.565.
