# A far too high `base_rate` spoiled the first windows

**Found** when `test_wrong_base_rate_is_recovered_from_within_500_rounds[100]` failed after an unrelated change. About half of 14 noise
seeds missed its bound, with and without that change.

**Symptom.** The rate was right after 16 cycles, but the weights learned nothing for 24 more, and could be 0.046 below the best constant.

**Cause.** Open windows were discarded only after one large step of the intercept. Too high an intercept falls in many small steps. The
first cycles' predictions then outweighed all later rows of each window, which was discounted as noise.

**Fix.** The windows are also discarded while the labelled intercept is uncertain and predicts over three times the observed frauds.

| Eight members, exact sums, 21 seeds: share of the true model's gain in rounds 300; 500 | Before | After |
| --- | --- | --- |
| 100 times the true rate | 0.17; 0.46 | 0.25; 0.48 |
| 10 times | 0.32; 0.51 | 0.37; 0.52 |
| 4 times | 0.36; 0.52 | 0.36; 0.52 |

In the simulator, the test's mean over 14 noise seeds went from 0.29 to 0.34, against 0.39 with a right `base_rate`.

**Test.** `test_rows_summed_at_a_far_too_high_base_rate_are_discarded`.
