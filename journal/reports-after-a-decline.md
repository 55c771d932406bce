# Scores of 18 times the fraud rate after a value's transactions paused

Found in the project's own sweep of family seeds; [paused-traffic.md](paused-traffic.md) has the cause and a first attempt.
A value's reports continued after its transactions ended, so its windows looked like a flood's.

The first attempt underrated the earlier traffic, because an SNR is not linear in it, and added too little variance. Now
`ExposureEstimator.update_declines` keeps a decaying lower bound of each parameter's peak traffic. A positive excess counts as noise
in proportion to the decline from that peak.

| Mean score over the fraud rate | Before | After |
| --- | --- | --- |
| Family seed 119 in the simulator | 0.67 to 37 | 0.89 to 1.49 |
| A paused merchant, 20 fresh seeds, exact sums | 7.5 to 13.9 | 0.92 to 1.13; this fix alone, 0.96 to 1.14 |

Adding the variance whatever the excess's sign slowed ordinary learning, from a share of 0.93 to as little as 0.13.
The peaks are not stored, so a restarted member relies on its neighbors' votes. The test is `tests/simulation/test_paused_traffic.py`.
