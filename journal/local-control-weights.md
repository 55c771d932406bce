# The regressions learned the sampling error of their controls

## Problem

With 2 rows/s and reports after a week, the local model was behind its own snapshot. The suspects were stale fits and the small sample.
A fresh fit was as bad, and its three largest fields had variances of 1.2 to 4, the limit, for a *correction* to a good snapshot.

After 90 days a control has the weight of 250 frauds. The weighted likelihood takes it for that many observations, so the variance update
took the sampling error for signal. The blend then cancelled the large fields, but its lower bound of 0.6 kept the rest.

## Options

Gain over the true model's, for the median of 100 members on days 60 to 90, under snapshots from exact noised sums. Pairs are tuning seeds 0 and 1. The snapshots have 0.60; 0.66.

| Change | With the snapshot | Alone |
| --- | --- | --- |
| None | 0.47; 0.53 | 0.30; 0.41 |
| Eight times the sample (seed 0; eight times the refit's time) | 0.58 | 0.47 |
| Variances of at most 0.02 | 0.54; 0.61 | 0.40; 0.52 |
| A lower mean of the correction, without its bound | 0.61; 0.66 | 0.33; 0.42 |
| Controls divided to a weight of 1, and odds multiplied | 0.56; 0.62 | 0.40; 0.52 |
| That without the bound | 0.62; 0.67 | 0.40; 0.52 |
| **To a weight of 3, with the level refitted to all rows** | 0.62; 0.66 | 0.40; 0.50 |

A weight of 1 cost 2 to 3% of the loss on both card histories with a 7-day delay. A weight of 3 is within 1% there, and 3% better with prompt labels.
Balancing the blend's rows too changed nothing. Without the bound, a new campaign at 150 terminals scored 0.18 instead of 0.57, because
the validation rows cannot show that it needs its correction. So the bound stays in the fit that sets a burst's level.

| Seeds 101 to 103 | Snapshot | Local model | Alone | A plain online learner alone |
| --- | --- | --- | --- | --- |
| 0.5.0 | 0.652 | 0.602 | 0.428 | 0.647 |
| Now | 0.652 | 0.666 | 0.486 | 0.647 |

On the recorded alliances of 12 (seeds 10 to 19, 300 s each, so little thinning), the loss over the true model's went from 1.1503 to 1.1493, and
with reports from 1.1861 to 1.1850. With reports, 28 of 110 members were over 1% behind their better alternative, against 24, and 18 over 2%, against 19.
With all changes to the local model, the replay's CPU time went from 22 to 26 s with prompt labels, and stayed at 72 s with reports (one run each, on a busy machine).

**Cost.** Without a snapshot, the mean score is 0.71 times the rate in these runs, against 0.80: the noise had raised it.

**Still open.** Alone, the model is far behind the plain learner, which sees every row and has a drift per parameter. Eight times the
sample closed nearly half of that gap on seed 0. A slow feed can afford it, but a capacity may never rise, so it must follow from the declared rate.
