# Scores fell to the declared rate when history ended

Found in the project's own [study of history](history-spread.md#left): scores were half the fraud rate for about five days. A model that
reviewed the calibration showed that this needs a `base_rate` that is too low. **It is reduced, not gone.**

## Causes

The published rate is at least the mean reported rate, weighted by each cycle's volume.

1. That volume came from the exposure, which is an SNR. With many frauds it grows with the root of the rows, so history had far too little
   weight. The same error gave too much weight to the cycles after a burst, whose reports outnumber their rows.
2. The mean's memory is a third of the alliance's age. History of a few hours was forgotten in days, before the live rows had any reports.

The volume is now proportional to the rows. When it falls below a quarter of its mean, that mean decays over a label delay.

| Mean score over the fraud rate | Before | After |
| --- | --- | --- |
| Highest after a burst of 20 times the volume, in three cases | 1.57 to 1.92 | Below 1.25 |
| History of 50 times the live volume, half the true `base_rate`, for one delay | Over 25% off | 0.98 to 1.19 |

With production settings, 60 days of history, exact sums and one seed, days 1 to 16 have 0.66 to 0.94 at half the true `base_rate`, and
0.94 to 1.10 at the true one. The tests are in `tests/learning/test_reported_odds.py`.

## Failed attempts

Slower falls of the mean rate ratcheted noise up to 1.45. Detecting the end of history from the peak of the old volume failed a unit case.

## What remains

- With history of 500 times the live volume the mean rate is kept exactly, but scores are 0.68 of it. `estimate_mean_logit` weights values by
  their exposures, which probably underrate common values for the first reason above. Correcting those by each window's SNR is untried.
- History does not lower a `base_rate` that is too high, because history without its reports looks the same.
- The mean volume is not stored, so a restart of most members forgets the weight of history.
