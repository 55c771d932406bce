# A field's common step shows as a contrast until its last window closes

**Open.** In random seed 42500019, all nine members' snapshots of round 404 go back by 0.14 logits (RMS), from the content of round 390 to that of round 376.
The last fault had ended in round 292, and the gain share stays between 0.00 and 0.02. `ac97dda` takes the same steps and fails in the same round.

## Cause

No merge, join or retention takes part. A window is due when its length divides the cycle plus its index, so the values of one field close in successive cycles.
The four values of one field each had fewer frauds than predicted, at a low signal-to-noise ratio:

| Round of the update | Index | Excess frauds, relative | Its noise variance | Step |
| --- | --- | --- | --- | --- |
| 379 | 10 | -2.36 | 1.08 | -0.285 |
| 386 | 9 | -0.56 | 0.25 | -0.254 |
| 393 | 8 | -0.49 | 0.14 | -0.303 |
| 400 | 7 | -0.25 | 0.06 | -0.230 |

Every row has one value of the field, so four equal steps change no row's rank. After two of them, however, the snapshot separates half of the rows from the others, and the
last two undo that. `CommonErrors` removes only an error that the intercept's windows show, and their noise is independent.

The faults only chose the noise. Without them the four steps are -0.335, -0.156, -0.068 and -0.098, which differ too much to be a return.

## Attempted fix

[`field-phases.patch`](../experiments/staggered-windows/field-phases.patch) gives all values of a field of up to 64 values one phase, so windows of equal length close together.

| | Before | With the patch |
| --- | --- | --- |
| Equal sums for 2, 4 or 24 values: cases that go back, of 6 | 6 | 0 |
| Seed 42500019, whose noise the patch also changes | fails | passes |
| `test_pulses_harm_neither_the_weights_nor_the_level[48-16]`, limit 0.25 | passes | 0.272 |
| `test_backlog_of_two_members_at_four_times_their_declared_rates_is_learned`, at least 0.141 | passes | 0.131 |
| `test_reports_that_pause_for_eight_hours_each_night_do_no_harm` | expected failure | passes |

The other tests of `tests/learning` keep their results. Four of the 488 in `tests/simulation` failed with the patch, and were not traced: two liars after all return
(`inverted` loses 1.27 gain share, and `erased` ends at 0.234 for a limit of 0.25), a corrected label delay (0.605 for 0.6), and seed 4 of `test_rollbacks.py`.
Those runs precede `c97f49d`. Since it, and without the patch, `inverted` is an expected failure and the other three pass.

**Not adopted.** It moves the windows of nearly every run, and whether those failures are chance or a cost is unknown. That needs each measurement on many seeds.
It is also partial: values with different window lengths still close apart.

Not built: withholding a field's steps from the snapshot until its last window has closed. Windows that are no longer than the field's size close in every cycle, so they have no such moment.

**Test.** `test_equal_sums_of_all_values_do_not_take_the_snapshot_back` is an expected failure. It has no noise and no network.
