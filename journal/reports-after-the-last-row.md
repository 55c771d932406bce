# Scores rose sixfold, or drifted, after all transactions had stopped

Found by a model that followed up a lead: without new rows, a snapshot's mean score had drifted from 1.03 to 1.19 times the fraud rate.

**Reports without transactions.** [The rule for a declining value](reports-after-a-decline.md) uses exposures relative to the total, so it
missed a decline of the total. Without rows the intercept measures nothing either, and every field absorbed the remaining reports.
`update_total_decline` now counts them as noise, if the total is below a quarter of its recent peak and too low for the intercept to follow.

**Exposures from noise.** The published intercept subtracts the weights' mean, which is weighted by exposures. Windows without any rows
moved each relative exposure to its noise over the vanishing total. `find_known_totals` now excludes those windows, and those in which
the total fell to a quarter.

| Four members, exact sums, 12 seeds, rows for 100 of 680 cycles, reports after 20 s | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Lowest gain against the declared rate | -14.7 | -6.7 | 0.28 |
| Mean absolute log of the mean score over the fraud rate | 1.28 | 0.87 | 0.05 |

With prompt labels that error was 0.21, 0.079 and 0.074. Judging the total per time scale, and not per label delay, left one run at -1.6.
The peak is not stored, so a restart of most members forgets it. The tests are
`test_reports_after_the_last_transaction_do_not_inflate_scores` and `test_idle_cycles_keep_the_relative_exposures`.
