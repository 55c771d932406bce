# The snapshot halved its scores after labelled history

An independent tester of the analyst's workflow found it with default settings: three founders loaded labelled history, and streamed
transactions whose reports were days away. Minutes after the history ended, the mean score was half the fraud rate.

**Cause.** The labelled intercept stays the better known one for days, so the rule still assumed prompt labels. The live rows had no frauds,
and every field absorbed that deficit. [Exposures from noise](reports-after-the-last-row.md) added to it.

**Fix.** While transactions have three times the labelled rows' exposure, and their intercept is the worse known, only the intercepts are
updated. The weights do not learn from those rows. That ends once reports have measured their intercept, or drift has raised the other's variance.

On the tester's stream with exact sums, in six runs, the mean score over the fraud rate was 0.51 to 1.07 after 19 minutes. It is now 0.80 to 1.11
after 35. Adding the variance of the reports' intercept to the weights' noise did not help: noise lowers that variance, and the bias adds up.

The test is `test_model_from_labelled_history_outlasts_transactions_without_reports`.
