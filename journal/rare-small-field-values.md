# A small field's rare value is not learned although all its rows are fraud

**Open.** Found in [the project's backtests](backtest-clock.md), where one such weight made the average precision 0.015 or 0.227, by noise seed.

With four members at 100 rows per second and reports after 2 s, one card product has 0.2% of the rows, and all are fraud. After 1,500 rounds
on exact sums, its logit was at most 0.3 above the mean in each of 12 noise seeds. The truth is over 10.

The cause was not traced. A small field has no alarms, a low prior rate of campaigns, and a small limit on each step.

**A failed attempt.** The backtest's entry blames the floor on variances. Giving every window the minimum weight that avoids that floor
(`FLOOR_ALL_WINDOWS` in `experiments/floor-limits/switches.patch`) left the logit at most 0.2 above the mean.

The expected failure is `test_rare_value_of_a_small_field_whose_rows_are_all_fraud_is_learned`.
