# What the fixes of leaks, losses and local scores cost

**The main job**, `meshwell bench --seed 141` at `b04c26f9`, one run on 32 cores beside a few tests: gain share 0.9245 (0.927 in 0.6.0), no violation, all
540 million rows shared, 3.2 ms of CPU time per round, and an acknowledgement p99 of 11 ms. `local_calibration_p99` is 1.36 (1.34 in 0.6.0), which misses the target of 1.3.

**Beside 0.6.0**, `meshwell bench --rounds 1000 --seed 577`, alternately on one machine, at `ed3f6fd7`. Its host was busy in the last four runs.

| | 0.6.0 | With the fixes |
| --- | --- | --- |
| CPU time per round, ms | 3.52, 3.68, 4.61 | 3.50, 4.16, 3.91 |
| Gain share | 0.905, 0.898, 0.895 | 0.900, 0.902, 0.900 |
| Acknowledgement p99, ms | 800, 2,119, 1,044 | 19, 896, 1,146 |
| Local calibration, p1 | 0.909, 0.897, 0.912 | 0.871, 0.894, 0.884 |
| Local calibration, p99 | 1.32, 1.31, 1.33 | 1.31, 1.37, 1.34 |

Only the calibration's p1 is outside the earlier range in every run. The package grew from 49,700 to 53,000 lines. Each bug's file has its own cost.

**The calibration's p99 is no regression.** Both versions ran `meshwell bench --members 64 --epsilon 12 --seed 141` at the same time, once, so each member had the same rows in both.

| Local calibration | 0.6.0 | `85ff0c8a` |
| --- | --- | --- |
| Geometric mean; deviation of its logarithm | 1.154; 0.087 | 1.153; 0.091 |
| The three highest members | 1.29, 1.37, 1.42 | 1.34, 1.37, 1.50 |
| The three lowest | 0.84, 0.97, 1.00 | 0.86, 0.86, 0.96 |

A member's two logarithms differ by -0.001 ± 0.004, and correlate by 0.93. The run does not resolve a slightly wider spread. Both versions miss the target. On seed 141 the true fraud rate falls by a third, and its mean over the run
is 1.16 times the last one; on seed 577 that is 1.22. The snapshot's calibration is 0.97 to 0.98. So the local level probably follows the whole history, and lags a slow fall of the rate.
