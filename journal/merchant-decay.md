# A merchant's score did not fall during a gap

**Found by** the oracle. A terminal that was cleared during a gap at the end of the history scored 0.39, for a true 0.014.

**Cause.** The filters' time advanced only with rows.

**Fix.** A row's age is the larger of its age in rows and in seconds, both in recent periods. Seconds count from the newest transaction or report, so the fit remains a function of the rows. They add at most one period, or a long gap would erase the history.

| Time, on 300 ordinary histories | Mean gain | Lowest |
| --- | --- | --- |
| Rows | 0.3673 | -0.370 |
| Rows, plus each pause of over a day | 0.3689 | -0.008 |
| The larger age, which needs no threshold: the product | 0.3688 | -0.003 |

The wall clock was not used: equal rows would then give other scores each day.

**Test.** `test_score_of_a_merchant_falls_during_a_gap_of_the_feed`.
