# The trees added the amount's effect a second time

**Found by** an independent tester, as a regression of [the trees' own offsets](trees-and-timing.md). Where the fraud odds grew with the amount, the riskiest 3% of the rows scored up to 2.3 times too high.

**Cause.** The offsets had a ridge of 10 on each value of a field. They shrank a rare, risky amount far more than the local model does. The trees learned the remainder, and a score added it to a local model that already had it.

**Fix.** The offsets also get a nearly free term for each of 16 ranges of each field's feature, as for the merchant's features. So no effect of a single field is left to the trees, however strong the local model is. The trees remain a function of the rows.

| Offsets | Full score over base score, riskiest 3%, 9 seeds | Gain share, 18 oracle histories with cards |
| --- | --- | --- |
| Ridge 10 | 1.39 to 2.13 | 0.626 |
| The local weights, which make the trees depend on the time of the fit | 1.00 to 1.07 | 0.630 |
| Ridge 2, which is still weaker than the local model | 1.01 to 1.11 | 0.612 |
| **Ridge 10 and the ranges** | 0.99 to 1.00 | 0.608 |

**Cost.** That gain share; on the oracle's seeds 1001 to 1018 it is 0.360 for 0.367. Average precision in `benchmarks.card_history` is 0.720, 0.727 for 0.718, 0.730 on stolen cards, and 0.616, 0.628 for 0.625, 0.630 on terminals.
A cross such as `mcc` with `amount` still has only the ridge of 10.

**Test.** `test_trees_do_not_repeat_a_field_of_the_local_model` in `tests/local_model/test_score_oracle.py`.
