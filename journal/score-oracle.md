# An oracle for the local score

**Problem.** The tests of the local model each had one irregularity, on rows without cards. An independent tester drew ordinary histories instead, and 11 of 100 scored over twice off or worse than a constant.

**Design.** `benchmarks/score_oracle.py` draws a member's profile and history from a seed, with each row's true probability. It sends the history to a `Learner` with a real store,
so the join, the rules for ids and the refit schedule are the product's. A run through HTTP took 17 s per seed, and this takes about 7 s. Half of the seeds have a trained snapshot at a third to three times the member's rate.
Others have drift, retracted reports or a resend. Each seed is scored again after a restart.

A segment decides only if it has 30 true or scored frauds. Smaller ones are noisy: plain ridge regression is up to 5.6 times off there.

## On fresh seeds

The fixes were tuned on seeds 1 to 300, 1,000 to 1,059 and 2,001 to 2,150. These are seeds 50,001 to 50,300.

| Scores | Failures | Level | Mean gain | Worst segment with 30 frauds | With 100 rows |
| --- | --- | --- | --- | --- | --- |
| The local model | 2 | 0.60 to 1.87 | 0.366 | 1.40 | 5.57 |
| With card history | 1 | 0.63 to 1.65 | 0.533 | 1.45 | 5.57 |
| Ridge regression | 0 | 0.56 to 1.64 | 0.346 | 1.33 | 5.80 |

No restart changed a base score. Both failures have compromised terminals and a gain below 0: -0.004 and -0.129. They were not traced.

Of 2,000 irregular feeds from seed 13,700,000, 6 miss their limits, and 7 in release 0.6.0, including those 6. The mean gain share is 0.841, and was 0.839.

**Cost.** In a profile of 90 refits, the new steps take about 9% of a refit's 25 to 40 ms. The machine was too busy to compare whole refits.
