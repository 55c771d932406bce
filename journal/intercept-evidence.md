# Noise in the published fraud rate

Two bugs with common causes. Both were found in the project's own sweeps, and traced by a model that reviewed the calibration.

- Early snapshots were far worse than the declared rate: a gain share of -23.5 with late labels ([early-floor.md](early-floor.md)).
- A small alliance did not correct a wrong `base_rate`: family seed 100 stayed at 0.18 to 0.41 of its fraud rate.

## Causes and fixes

| Cause | Fix | Test in `tests/learning` |
| --- | --- | --- |
| The intercept's window closed at an SNR of 0.1 to 0.3. Noise is per window, so most information was lost. | It lasts until an SNR of 1, or about half the age. | `test_wrong_base_rate.py` |
| A noisy window excludes only the prior's upper tail, and the next prior restores that tail. The same evidence counted again, so the variance fell from 1 to 0.6 on windows with deviations of 12 to 55. | Such windows take a Kalman step. | `test_intercept_variance.py` |
| Only the intercept was shrunk toward the declared rate, and not the fields' means that offset it. The stored scale of stale weights was read as a variance. A change of the reported rate was published whatever its variance. | The mean logit is shrunk, with either kind of label. | `test_floor.py` |
| With the longer windows, a backlog reached the weights' windows first. Their relative exposures rose a hundredfold, and the estimated mean logit was 0.5 too low. | A surplus in most common values raises the total exposure. | `test_volume_surplus.py` |

## Measurements

The product's mechanism and filter on exact sums, 12 members, seeds from 200, which were not tuned on. Pairs are prompt labels;
reports after 20 s. The error is the mean absolute log of the mean score over the fraud rate. These runs lack the fourth fix.

| | Before | Windows | Kalman step | Shrinkage | All three |
| --- | --- | --- | --- | --- | --- |
| Error at a fifth of the true rate, 20 seeds | 1.04; 1.12 | 0.26; 0.33 | 0.72; 0.55 | 1.10; 1.29 | 0.17; 0.23 |
| Error at five times the true rate | 0.24; 0.54 | 0.19; 0.58 | 0.24; 0.41 | 0.21; 0.59 | 0.18; 0.41 |
| Of 40 family seeds, runs that fall below -0.02 | 19; 18 | 15; 15 | 15; 17 | 13; 12 | 11; 9 |
| Their lowest, with reports | -2.7 | -0.20 | -10.5 | -2.7 | -0.19 |

In the simulator, family seed 100 now has 0.49 to 0.99. The fourth fix raised the lowest gain share after a backlog from -0.10 to 0.
On the standard workload with 32 members and five seeds, the gain share went from 0.777 to 0.782, and with reports from 0.748 to 0.753.

## Failed attempts

- Intercept windows without the limit by age: a `base_rate` 100 times too low cost 0.15 of gain share.
- A Kalman step for surprising windows too: three times the early error at that rate.
- Testing the reported rate's change for significance after it had been multiplied by the squared share of reports. That shrinks
  twice, and left the scores at 0.77 of the fraud rate with a delay of 200 s.
- Shrinking only as far as the intercept's own change and the mean logit's agree: no fewer runs below the floor.

## What remains

About a quarter of the family's runs with 12 members still fall below -0.02 at some time. On seeds 100 to 139, the lowest were
-0.33 with prompt labels and -0.97 with reports.
