# The trees depended on the time of their fit

**Found by** an independent tester. Six learners got equal rows in different batches. Their base scores were equal and no row was pending, but up to 839 of 2,000 scores differed by over 10%, and by up to 1.42 times.

**Cause.** The trees' offsets were the local weights at the instant of the fit, possibly before their refit. Boosting amplifies a small change: the same rows gave 21 to 45 trees.
Two smaller causes were found by reading. The sampling rate counted copies that no merge had removed yet. And of a row with two cards, one copy was dropped only if both fell into one part of a read.

| Option | Verdict |
| --- | --- |
| Fit after the local model's refit, or again whenever its weights change | The weights also follow the snapshot, which changes in every cycle. An idle learner would fit forever, or two learners would still differ. Not built. |
| **Fit the offsets to the trees' own sample:** a term for each value of each field, with a ridge of 10 | Chosen. The trees are a function of the rows, their labels and `card_key`. The probe rows and the refit after a change of the weights are gone. |
| The same, with a ridge per field from MacKay's update | No gain. On 48 other seeds of the score oracle, the gain share fell from 0.535 to 0.531. |

Mean gain share on the score oracle's seeds 1001 to 1060, with the local model of 0.6.0:

| Offsets | Untrained snapshot | Trained snapshot, 40 seeds |
| --- | --- | --- |
| The local weights | 0.488 | 0.440 |
| Ridge 4; ridge 15 | 0.481; 0.486 | 0.439; not run |

Average precision in `benchmarks.card_history`, seeds 21 and 22:

| | Stolen cards | Terminals |
| --- | --- | --- |
| 0.6.0; with another `card_key` | 0.724, 0.733; 0.723, 0.735 | 0.620, 0.629 |
| [Statistics of earlier rows](trees-read-own-labels.md) in 32 equal periods, and the local weights | 0.720, 0.720 | |
| Statistics of earlier rows as shipped, and the local weights | 0.723, 0.735 | |
| **As shipped**; with another `card_key` | 0.718, 0.730; 0.719, 0.729 | 0.625, 0.630 |
| As shipped, but with statistics of all rows | 0.722, 0.731 | |
| Ridge 3; ridge 40 | 0.719, 0.732; 0.717, 0.725 | |
| A ridge per field | 0.720, 0.731 | 0.623, 0.631 |

**Cost.** About 0.005 of average precision on stolen cards, which comes from the offsets and not from the removed leak. The terminals gain 0.004. The benchmark of stolen cards, which is mostly fits, takes 10 to 20% more CPU.
A default member at 1,500 rows/s took 31.9 ms per round and 342 MB, beside 33.4 ms and 406 MB for 0.6.0 (one run of two members each).

**Test.** `tests/local_features/test_training.py` requires equal bits for other batches, a stale local model, a restart, unmerged copies and other parts.
