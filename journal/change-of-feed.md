# Scores returned to a refuted `base_rate` when the feed changed to reports

**The jump is fixed; the fall before it is only reduced.** An independent tester of the core found it with three real members and a `base_rate` 2.8 times too high. Labelled rows corrected the rate. After a change to
transactions and reports, the mean score sank to a fifth of the fraud rate, and then jumped to as much as 4.75 times it.

The weights [absorbed the missing reports](labelled-history-ends.md), which caused the fall. The jump came when the reports' intercept
became the better known: its published rate started from the declared one. It now starts from the labelled intercept's rate, as far as that is known
and differs significantly. So does the mean of the reported rate; without that, one snapshot still had three times the fraud rate.

The test is `test_rate_that_labelled_rows_proved_outlasts_a_change_to_reports`. Five of its six cases failed before.

## What remains

In three repeats on real processes, the highest mean score is 1.2 times the fraud rate, but the lowest are 0.24, 0.29 and 0.52 (0.77 without the change). The
weights stop falling only after 45 to 75 s. That is the length of the unused intercept's window, which must close before the transactions are noticed. Each intercept
should get short windows while it has no rows itself; only an idle alliance has them now. That was not tried. The expected failure is
`test_first_transactions_after_labelled_rows_are_measured_within_eight_cycles`.
