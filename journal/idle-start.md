# After an idle start, late labels are noticed later than in 0.4.0

**Open, and caused by [the longer intercept windows](intercept-evidence.md).** An independent tester of the models found it with four real
members, late reports and a `base_rate` five times too high. In two repeats, the gain share at 80 s was -0.36 and -1.13, against 0.15 and 0.25
in 0.4.0. At 40 s it was higher than in 0.4.0, and at 120 s it was 0.53 and -0.06, against 0.58 and 0.46.

## Cause

Cycles without rows lower the exposure, so the intercepts' windows last for about half the alliance's age. When the feeds start, the weights'
windows close first and absorb the intercept's error. On exact sums with 16 idle cycles, labels count as late 14 cycles later than before, and the
weights' mean logit falls to -1.3 instead of -0.15. Without idle cycles, both builds correct the rate equally fast.

## Attempts

| Change | Result |
| --- | --- |
| The intercepts' least coupling is 4 over the age, not 1.5 (`experiments/idle-start/shorter-windows.patch`) | As fast as 0.4.0 after 8 and 16 idle cycles, and about as many runs below the floor. With reports, the error at a wrong `base_rate` rises from 0.23 and 0.41 to 0.32 and 0.53. Two accuracy tests fail, by 1% and 3%. |
| The weights' sums count as noisier until an intercept has been measured | The weights absorb half as much, but labels are noticed as late as without it. |

The longer windows stay, because the bug that they fix lasted for the whole run. Next to try: close both intercepts' windows as soon as any
other window shows rows after an idle period. The test is `test_intercept_is_measured_soon_after_idle_cycles`.
