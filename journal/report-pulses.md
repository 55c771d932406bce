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

## The cost with default settings

The fixes lower the gain share of `meshwell study production`, whose reports were already spread over a day. The [next section](#averaging-only-when-pulses-are-measured) removes that cost.
Figures are single simulations of the first row's snapshot. Those in parentheses are for one member's weights at a fixed scale of 0.8, which separates training from the scale.

| Seed | 0 | 1 | 2 |
| --- | --- | --- | --- |
| Release 0.5.0 | 0.349 (0.411) | 0.535 (0.546) | 0.522 (0.546) |
| With the fixes | 0.261 (0.299) | 0.510 (0.520) | 0.509 (0.529) |

With outages, seed 0 fell from 0.274 to 0.243. The weights are also published later: on day 30 their scale was 0.44 to 0.50, and is now 0. Both builds schedule and share exactly the same numbers of transactions and reports on all three seeds, so the report join is not a cause.

| Reverted, on seed 0 | Gain share |
| --- | --- |
| Muted links and agreed alarms; no link was muted in any run | 0.275 (0.320) |
| The [changes for idle periods](uneven-volume.md) | 0.251 (0.339) |
| The least slope, to 0.76 | 0.288 (0.299) |
| The longer windows | 0.177 (0.328) |
| The linear intercept | 0.257 (0.370) |
| The longer windows, the linear intercept and the check of the labels | 0.248 (0.381) |
| Those three and the least slope | 0.327 (0.381) |

The first two rows suggest that any change of the noise moves a run by about 0.02. Two causes exceed that:

- **The least slope** lowers the scale. It costs 0.03 with the longer windows, and 0.08 without them, because they raise the slope. The surrogate had predicted 0.009.
- **The averaging**, mostly the linear intercept, lowers the level. From day 60, at the fixed scale, the mean score over the fraud rate is 0.73, 0.93 and 0.95 on the three seeds.
  Release 0.5.0 has 1.04 on seeds 1 and 2, and seed 0 has 0.80 without the averaging. Seed 0 loses most because its scores were already too low. With the level corrected in hindsight,
  the weights of seeds 1 and 2 still gain 4% and 3% less.

Neither was reverted: the least slope keeps fast drift above the declared rate, and the averaging prevents gain shares of -1 with reports in office hours.

## Averaging only when pulses are measured

Figures are from the [larger surrogate](quick-reports.md#method), with all reports, on seeds 0 and 1. Pairs are 100 members, and ten small ones. Office hours are eight hours on five days, without a share delay.

| Rule | Even reports | None at weekends | Office hours |
| --- | --- | --- | --- |
| Always averaging | 0.72; 0.51 | 0.67; 0.48 | 0.57; 0.47 |
| Never, as in 0.5.0 | 0.78; 0.54 | 0.75; 0.51 | 0.40; -1.19 |
| Never, with a lower bound on the intercept and no resets | | | -12; -0.70 |
| A slow intercept with short windows | 0.76 | -8.7 | -124 |
| Always, over half the time | 0.75; 0.53 | 0.72; 0.48 | 0.13; 0.44 |
| Always, but with the intercept's own short windows | 0.50 for the small ones | 0.70; 0.47 | 0.66; 0.57 |
| That, only while pulses are measured (chosen) | 0.77; 0.55 | 0.73; 0.56 | 0.66; 0.58 |

Wrong guess: that the intercept's windows must be long too. They straddle the weights' windows, and so mismeasure the common error. With short ones, a pulse of an hour passes its test at 48 cycles a day, but not at 24.

The measure is the mean square of the reports' ratio to their long-run rate, above a threshold. With a threshold of 1, as in the table, working days triggered it half of the time, which cost 0.036 once slow reports were cut. With 1.6 they do not, and a small alliance's
office hours, which its intercept's windows blur, trigger it most of the time. Members must agree on it to close the same windows, so the shared state has one more column. The rising reports of a new alliance count as a pulse for about three weeks.

Reports in 16 hours of each day have the ratio of working days, and are not averaged. In the test's stream, the level's error is then 0.24 logits instead of 0.05, and the weights' 0.21 instead of 0.12
(eight seeds; an expected failure). Only the period tells the two apart, which would take a second mean in the shared state.

A design without pulses was not found. A day's spread for every feed would have to depend on a report's age, and so on a second time, and would leave the weekends.

In the simulator, `meshwell study production` has 0.469 on seed 0, with a share delay of one day. The median member alone has 0.416.

## A quick restart made overdue reports late

The check for the earlier spread took the last start as the bound of other processes' times, although a quick restart keeps the passed ranges. It applies only where the two spreads differ, which
they did not at a delay of five days. At one day, a clean restart thus made a weekend's reports late: 147 of 200 in a scaled run. The bound is now the start of the unbroken range.
Test: `test_overdue_reports_are_shared_after_quick_restarts`.
