# Scores returned to a refuted `base_rate` when the feed changed to reports

An independent tester of the core found it with three real members and a `base_rate` 2.8 times too high. Labelled rows corrected the rate. After a change to
transactions and reports, the mean score sank to a fifth of the fraud rate, and then jumped to as much as 4.75 times it.

The weights [absorbed the missing reports](labelled-history-ends.md), which caused the fall. The jump came when the reports' intercept
became the better known: its published rate started from the declared one. It now starts from the labelled intercept's rate, as far as that is known
and differs significantly. So does the mean of the reported rate; without that, one snapshot still had three times the fraud rate.

The test is `test_rate_that_labelled_rows_proved_outlasts_a_change_to_reports`. Five of its six cases failed before.

## The fall, and a later rise

After that fix, real processes still fell to 0.24 to 0.52 times the fraud rate. There were three more causes.

| Cause | Fix |
| --- | --- |
| The reports' intercept stayed at the declared rate while it had no rows, and the weights absorbed its error until its first window closed. With too low a `base_rate`, scores rose instead. | Without rows, it follows the labelled intercept, at the share of reports that its first window can expect. |
| Once it was published, it was raised toward the declared rate, as in a new alliance. | It is raised toward the proved rate. |
| The reports' age started only then, so complete reports were taken for a small share of the frauds. | That age is estimated from their share of the proved rate. |

Four members, exact sums, seven seeds from 400. Figures are the extremes of the mean score over the fraud rate.

| Cycle of the change; delay; `base_rate` over the true rate | Before | After |
| --- | --- | --- |
| 300; 20 s; 5 (first fix only) | 0.18 to 1.42 | 0.71 to 1.37 |
| 300; 2 s; 0.3 (first fix only) | 0.81 to 2.88 | 0.82 to 1.13 |
| 300; 20 s; 1 | 0.45 to 1.25 | 0.84 to 1.40 |
| 260; 200 s; 1 | 0.78 to 2.12 | 0.81 to 1.41 |
| 200; 20 s; 3, at a seventh of the rows | 0.36 to 2.32 | 0.72 to 1.65 |

The test is `tests/learning/test_feed_change.py`.

## Reports that are far faster than declared

Another independent tester kept the default delay of 12 days, and sent reports after 5 s. Scores rose to 2.3 to 3.2 times the fraud rate and stayed there, where 0.4.0 had recovered in two minutes.

**Cause.** The weights absorbed the excess reports until their intercept's first window closed. The proved rate was the labelled intercept plus the weights' *present* mean, so it rose
with them, and no labelled row was left to correct it. The pause then froze those weights.

**Attempt.** `experiments/change-of-feed/labelled-rate.patch`, for commit e2a3373: once the labelled rows' exposure is a tenth of its peak, their intercept offsets each step of that mean. Testing that exposure against its noise instead
failed, because it is an upper bound and stays above the noise: the peak was still 2.5.

The stream of `test_feed_change.py`, six fresh seeds with changes in cycles 70 to 330. Figures are the extremes of the mean score over the fraud rate.

| True delay; declared delay, in cycles | Before | After |
| --- | --- | --- |
| 4; 740,000 | 0.89 to 2.27 | 0.90 to 1.04 |
| 4; 150 | 0.89 to 2.32 | 0.90 to 1.26 |
| 150; 4 | 0.33 to 1.03 | 0.45 to 1.01 |
| 150; 150 | 0.64 to 1.08 | 0.90 to 1.10 |

In one run of the tester's case on real processes, the snapshot peaked at 1.44 and the local model at 1.96. Gain share still fell from 0.85 to 0.39 for 100 s, since the weights stay wrong.
The test is `test_scores_stay_calibrated_if_reports_are_much_faster_than_declared`, of whose 12 cases 8 are expected failures.

**It was undone,** because it also cancelled true changes, with correct settings. A further tester multiplied the fraud rate at the change of feed. With four times the fraud,
scores were 0.06 to 0.10 of the rate, against 0.65 to 0.88 without the patch and 1.03 to 1.15 on 0.4.0. With a quarter, they were 4.0 to 4.8, against 2.2 to 2.3, and 2.8.

## What remains

The unused intercept's window must still close before the transactions are noticed
(`test_first_transactions_after_labelled_rows_are_measured_within_eight_cycles` is the expected failure). A wrong `label_delay_s` thus
still reaches the weights. After that they do not train until the reports' intercept is the better known: for 100 to 250 cycles in these runs.

**Failed** (`experiments/change-of-feed/variants.patch`). Publishing that intercept as soon as it is measured ended the pause about 100 cycles
sooner, but scores reached 2.2 times the rate. With shorter windows after the labelled rows end, they reached 3.0. Both runs lacked the last two fixes.

## The end of the labelled rows

[Both intercepts' windows now shorten](uneven-volume.md) when expected rows fail to arrive, so the transactions are noticed within a few cycles if all members change. The eight expected failures
pass. On four fresh seeds, scores stayed within 0.66 to 1.36 of the fraud rate for seven pairs of true and declared delays, and fell to 0.48 with 150 cycles declared as 4.

The pause remains: 110 cycles in one trace. Ending it once the reports' intercept is measured (`experiments/common-errors/early_change_of_feed.py`) raised the standard workload's gain share from 0.80 to 0.83 with
a delay of 14 cycles, but lowered it from 0.58 to 0.25 with 143 cycles declared as twice that.
