# After an idle start, the snapshot was far worse than a wrong `base_rate`

An independent tester of the models found it with four real members, late reports and a `base_rate` five times too high: the gain share
at 80 s was -0.36 and -1.13, against 0.15 and 0.25 in 0.4.0. [The longer intercept windows](intercept-evidence.md) caused it. It also
occurred with prompt labels, and with too low a rate.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| Cycles without rows lower the exposure, so the intercepts' windows lasted for half the alliance's age, and hid the first rows. | While the total exposure is what noise alone would measure, they last for a sixteenth of it. |
| The weights' windows closed first, and each of 16 fields absorbed the intercept's whole error. | The intercept's variance, above its usual range, adds to their noise in proportion to the number of fields. |
| The reports' intercept follows the expected rise of the reports, from an age that starts late after an idle period. That step had no variance. | Its deviation adds to the intercept's. |

## Measurements

Four members, exact sums, 12 seeds, five times the true rate, 100 cycles after the idle ones. Each cell has the lowest gain against the
declared rate, and the mean absolute log of the mean score over the fraud rate in the second half. These seeds were used for tuning.

| Labels; idle cycles | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Prompt; 16 | 1.37; 0.13 | -2.86; 0.23 | 1.18; 0.16 |
| Prompt; 70 | 0.45; 0.19 | -1.38; 0.56 | 0.01; 0.19 |
| After 20 s; 16 | -0.01; 0.24 | -2.64; 0.66 | -0.01; 0.14 |
| After 20 s; 70 | -0.31; 0.29 | -0.78; 1.03 | -0.03; 0.23 |

Without the third fix, the last row's error was 0.39. The test is `test_high_base_rate_is_corrected_after_an_idle_start`.

An independent tester of upgrades found another symptom: after an idle start, two members often had not learned a common value's fourfold fraud
rate from 4,300 frauds. In 12 simulated runs, the ratio of its scores after 72 s of rows was 1.2 to 3.8, and is now 3.7 to 4.7
(`test_common_value_is_learned_soon_after_an_idle_start`).

## Failed attempts

- Shorter windows whether or not rows arrive (`experiments/idle-start/shorter-windows.patch`): a small alliance corrected a wrong rate later.
- Raising the total exposure when one window shows more rows than all together should. With the second fix it restored the floor, but the
  error stayed at 0.50 and 0.79 with late labels, because the weights' windows are long too.
