# Reports that arrived in pulses destroyed the snapshot

With a share delay of 26 hours, `meshwell study production` had a gain share of -2.83. A nightly file's reports were spread over a quarter of that delay,
so they entered in 6.5 hours of each day. The surrogate showed that documented settings had the same fault: a live feed whose reports are
made in office hours, and weekly files with their delay of 10 days.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| The reports' intercept followed each pulse with heavy-tailed steps, reset itself, and discarded all open windows. | It takes linear steps, at most those of a mean over half a label delay. |
| A common value's window was shorter than a day. The limits on members and the noise for common errors both favor the windows between pulses, so the weights fell. | Windows last for a quarter of the delay. The intercept's are a fifth to a tenth as long, which measures their common error and bounds a pulse's height. |
| A member took the intercept's window without reports for missing labels, and discarded its open windows. | It judges its labels by the weights' windows. |
| No window spans a week. | The spread covers the longest interval between files that the share delay allows: a day or a week. |

Longer windows give the weights more memory, and so a higher [slope](stale-labels.md). One of six runs with weights that last three days fell to -0.18. The scale now starts at a slope of 0.8, which costs 0.009 with slow drift.

## Measurements

`experiments/common-errors/surrogate.py`: ten small members, 90 days of 18 cycles, a median delay of a week, seeds 0 to 5, which were used for tuning. Figures are mean gain shares without the longer spread.

| Hours of each day with reports | 24 | 8 | 6.7 |
| --- | --- | --- | --- |
| Before | 0.65 | -0.95 | -1.18 |
| The linear intercept, over a quarter of the delay | 0.64 | | 0.37 |
| Over half of it, and no check of the labels | | | 0.55 |
| All fixes of the rule | 0.64 | 0.60 | |

With three members, lasting weights and 100 cycles a day, six hours went from 0.81 to 0.91, and even arrivals from 0.925 to 0.918. Weekly files have 0.03 with the new rule and a day's spread, and
0.34 with a week's. In the simulator, the study with 26 hours has 0.500 on seed 0, and no snapshot below the declared rate.

## The upgrade

A longer spread moves a report's instant to a later time. After a rollback, a report that release 0.5.0 had shared could therefore have been ahead of the watermark again. It is late
unless only the running process can have passed its old instant (`tests/core/test_report_spread.py`).

## Not chosen

- A spread by the report's own age would cover every feed, but its instant would then depend on a second time, which copies need not share.
- Common errors without a threshold gained up to 0.07 under pulses, and lost 0.03 to 0.05 on `family`.
- An intercept that offsets each step of the weights' mean (`offset_intercept.py`) gained 0.015 on one stream and lost 0.02 on the other.
- A memory of a quarter of the delay lost 0.12 under pulses.

## What remains

Nightly files whose reports all have the file's time, under a share delay of a few hours or less, still enter within an hour. With a pulse of 15 minutes, five of six runs stayed above the declared rate, and one fell to -2.0 (an
expected failure in `tests/learning/test_report_pulses.py`). Longer windows of a young alliance's intercept raise that to -0.17, but notice the end of history too late.

Weekly files whose reports have their own times needed no spread, and now wait three days longer.

**A possible regression.** With the default delay, the study's snapshot has 0.261 on seed 0, where release 0.5.0 had 0.349. It is one run, on a build with other changes too, and was not traced. The surrogate went from
0.541 to 0.534 on six seeds. The first suspect is the scale's higher least slope.
