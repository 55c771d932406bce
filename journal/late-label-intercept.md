# Gain share fell with late labels, although the weights were intact

9 of 10,000 [random fault runs](runs-0.4.0.md) lost gain share. A model that reviewed the merge traced eight of them to the published
intercept: with the best intercept, the gain share did not fall. The earlier guess, the merge, was wrong.

| Seeds | Cause | Fix | Largest falls, before and with that fix |
| --- | --- | --- | --- |
| 307219, 307499, 308279 | Cycles without rows lowered the total exposure and each relative one too, from 0.128 to 0.003. When one value was measured again, the estimated mean logit jumped by 0.7. | No relative exposure is measured in a window that had under a third of the planned rows (`test_late_feeds.py`). | 0.17, 0.35, 0.20; 0.01, 0.01, 0.03 |
| 301481, 303571, 306499, 308025 | The mean reported odds multiplied the intercept after its step by the excess from before it, and weighted cycles by a volume that lagged. | The step is taken out of the excess, and the weight is the measured volume (`test_reported_odds.py`). | 0.45, 0.18, 0.16, 0.29; 0.09, 0.02, 0.09, 0.10 |
| 304173 | One surprising sum raised the variance of the reports' intercept, so the untrained one was published. | Labels stay late while nine tenths of the rows have none (`test_intercept_index.py`). | 0.22; 0.01 |

Removing only the second row's double count left falls of 0.16, 0.07, 0.11 and 0.12.
