# Legitimate rows before their frauds lowered all scores

**Found by** `test_refit_before_the_frauds_keeps_the_level`. After 120,000 rows, 60,000 legitimate rows whose frauds had not yet come gave 0.08 of the rate.

**Cause.** Missing labels were assumed only in the newest quarter of the blocks, and the usual rate was the median of all blocks, including those without labels.

**Fix.** If the last fraud is too early for chance, the blocks after it do not set the usual rate. That is the test that already applied before the first report.
A first attempt left those blocks out without the test. A burst then was most of a short feed, whose level rose to 8.

**Cost.** If fraud stops completely, the level stays until it is outvoted by most of the history, or the next fraud comes.
