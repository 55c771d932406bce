# Scores fell to the declared rate when history ended

Found in the project's own [study of history](history-spread.md#left): scores were half the fraud rate for about five days. A model that
reviewed the calibration showed that this needs a `base_rate` that is too low.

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

## Very large history

With 500 times the live volume, scores still fell to 0.68 of the fraud rate, for two more reasons.

3. Weights that are mostly noise get a low scale, and then the whole change of the rate counted as stale. The mean that history has proved
   is now a lower bound, which fades over two label delays.
4. Windows that spanned the history's end [changed the exposures](reports-after-the-last-row.md), and so the weights' estimated mean.

With production settings, 60 days of history and six seeds, the mean absolute log of the mean score over the fraud rate on days 1 to 12 went
from 0.26 to 0.12 at half the true `base_rate`, and from 0.13 to 0.07 at the true one. At twice the true one it rose from 0.50 to 0.68, because
the fourth error had offset a part of the declared rate's.

## What remains

- History does not lower a `base_rate` that is too high, because history without its reports looks the same.
- The mean volume is not stored, so a restart of most members forgets the weight of history.
