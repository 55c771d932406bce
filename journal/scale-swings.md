# The scale of stale weights swung without a fault, and the backtest passed anyway

Found in the project's own backtests, and by an independent tester who followed `docs/start/deciding.md`: `meshwell backtest` on
300,000 sample rows reported 20 snapshots that went back, and exited with 0.

## The swings

The scale moved between 0 and 0.85, for two reasons. Early on, the weights absorbed [the intercept's noise](intercept-evidence.md).
Later, `update_scale` multiplied one slope's error of about 0.04 by five. A fall is now averaged over one label delay. Averaging the
rises too lost gain share.

With production settings and slow drift, on five fresh seeds with exact sums, the largest fall went from 1.00 to 0.19. The tester's
backtest has no violation now. The test is `test_one_low_slope_lowers_the_scale_by_at_most_a_third`.

**It is reduced, not gone.** On the terminals file, one of four noise seeds still has a return with the nightly feed, and two with the live one,
of 0.12 to 0.16. The snapshot's average precision is 0.009 to 0.013 in all eight runs, and was 0.008 in one run of 0.4.0. Neither was traced.
Whenever weights turn out to be stale, the scale takes the snapshot back toward the constant, and keeping
them would be worse than the declared rate. `test_falling_scale_does_not_take_the_snapshot_back` is the expected failure.

**A failed attempt.** With `experiments/scale-swings/retained-scale.patch`, no measurement lowers the scale below 0.3, and that test passes. But where
lasting weights begin to change four times per delay, the snapshot still reaches -0.05 to -0.08 against the declared rate six or more delays later (three seeds), where
it has -0.003. A scale per field would keep a lasting field. Members would have to agree on those scales, and the shared state has no room for them.

Averaging a fall over four delays (`FALL_DELAYS` in `experiments/floor-limits/switches.patch`) also passes that test, and also breaks the floor: -0.030 to -0.037
against -0.001, on three seeds.

## The backtest

A violation fails the command again, after the report has been written (`test_backtest_violations.py`).

The tester also found that the verdict compared the local model with a constant that the report neither showed nor defined.
The verdict now starts from the comparison with training alone, which the table has. Where the constant decides, it gives that
constant, the difference and its interval (`test_verdict_requires_a_relevant_gain_over_alone_and_over_a_constant`).

## Two scales

`experiments/common-errors/two_scales.py` measures one slope for the fields of up to 64 values, and one for the others. Where the merchants' weights last three days and all others for ever, the
gain share went from 0.755 to 0.744, and with slow drift from 0.533 to 0.511 (three seeds each). One scale already serves that stream, so the shared state got no room for a second. The terminals file was not tried.
