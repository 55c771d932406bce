# An oracle for the local score

**Problem.** The tests of the local model each had one irregularity, on rows without cards. An independent tester drew ordinary histories instead, and 11 of 100 scored over twice off or worse than a constant.

**Design.** `benchmarks/score_oracle.py` draws a member's profile and history from a seed, with each row's true probability. It sends the history to a `Learner` with a real store,
so the join, the rules for ids and the refit schedule are the product's. A run through HTTP took 17 s per seed, and this takes about 7 s. Half of the seeds have a trained snapshot at a third to three times the member's rate.
Others have drift, retracted reports or a resend. Each seed is scored again after a restart.

A segment decides only if it has 30 true or scored frauds. Smaller ones are noisy: plain ridge regression is up to 5.6 times off there.
