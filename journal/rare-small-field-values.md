# A small field's rare value is not learned although all its rows are fraud

**Open.** Found in [the project's backtests](backtest-clock.md), where one such weight made the average precision 0.015 or 0.227, by noise seed.

With four members at 100 rows per second and reports after 2 s, one card product has 0.2% of the rows, and all are fraud. After 1,500 rounds
on exact sums, its logit was at most 0.3 above the mean in each of 12 noise seeds. The truth is over 10.

The cause was not traced. A small field has no alarms, a low prior rate of campaigns, and a small limit on each step.

**A failed attempt.** The backtest's entry blames the floor on variances. Giving every window the minimum weight that avoids that floor
(`FLOOR_ALL_WINDOWS` in `experiments/floor-limits/switches.patch`) left the logit at most 0.2 above the mean.

The expected failure is `test_rare_value_of_a_small_field_whose_rows_are_all_fraud_is_learned`.

## A trace

With late labels, the value's second window lasts 128 cycles, and is the last to close in the test. It shows the excess at six deviations, and the posterior's step is 3.5. The limit on a small field's
step cuts that to 0.39, and the next three windows bring the weight to 1.2, 2.5 and 3.7. With prompt labels, members weight the short windows far below the floor on variances, and the last one has only 2.4 deviations.

**A second failed attempt.** Adding the whole square of the refused step to the variance, without `MAX_VARIANCE_GROWTH`, saves one window: 0.39, 2.5 and 4.0. The test still fails, and [the family gains nothing](constant-ablation.md#the-limits-on-a-variance).
