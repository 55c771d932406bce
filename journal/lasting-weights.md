# A weight that the rule had learned was never published

**Fixed for large weights of ungrouped fields. A snapshot can still go back when the common scale rises and falls.**

On 60 days of `tests/importer/simulated_terminals.py`, with four members and reports after a week, `meshwell backtest` gave the snapshot the base rate's log loss.
A trace showed that the state had the weight of the amounts above 220, which are always fraud: between 4.8 and 5.3 for the last 28 days. The [scale](stale-labels.md) was 0.001 throughout.
Its slope is weighted by rows, and those amounts have 0.15% of the rows, but a fifth of the frauds.

## Designs

| Design | That file | Result |
| --- | --- | --- |
| A second scale for all ungrouped fields, from a slope weighted by frauds | 0.0513 to 0.0442 | The hours' noise keeps that slope near 0.85. On another seed the scale swung between 0.27 and 0.63, which broke P5. |
| And a scale falls only as far as `K` times the persistence that the slope implies | With `K` = 2, P5 holds on that seed. | It gains on average, and breaks the floor more often: see below. |
| **A second scale only for the part of an ungrouped weight above `CAMPAIGN_THRESHOLD`** | See the last table. | A run without such a weight is unchanged, and so is all training. |

The first two are `experiments/lasting-weights/ungrouped-scale.patch`. At `K` = 1 a scale stays while it is at most the best one, and at 2 while it beats the constant.
These are gain shares over the declared rate, on the same states of `experiments/quick-reports/surrogate.py`: ten members, seeds 3 to 8.

| `K` of the common scale; of the ungrouped one | Mean where weights last 9 days | 30 days | Lowest at 9 days | At 30 days, without seed 7 |
| --- | --- | --- | --- | --- |
| One scale | 0.005 | 0.438 | -0.09 | -0.03 |
| 0; 0 | 0.007 | 0.449 | -0.09 | -0.03 |
| 0; 1 | 0.017 | 0.474 | -0.09 | -0.03 |
| 0; 2 | 0.020 | 0.468 | -0.09 | -0.25 |
| 1; 1 | 0.027 | 0.488 | -0.09 | -0.05 |
| 2; 2 | 0.031 | 0.472 | -0.14 | -0.31 |

Seed 7 reaches -0.44 with one scale, and up to -0.53 with the others. At 9 days, two seeds are below -0.02 with one scale, and three with any `K` above 0.
When `K` = 1 also fed back into training, seed 2 fell from -0.01 to -0.33.

## The chosen design

The second scale uses a spare cell of the shared state, so joiners get it. The stored summary has the outliers' weights, because the common scale no longer inverts them.
Grouped fields are left out, because a rare merchant's long windows make a finished campaign look lasting. The threshold is subtracted so that the published weight stays continuous.

The snapshot's gain share in the backtest, with the same seed for the file and the command. Seed 701 had been used for the first two designs.

| Seed | 701 | 702 | 703 |
| --- | --- | --- | --- |
| Nightly reports | 0.23 | 0.25 | 0.24 |
| Live reports | 0.17, and P5 fails | 0.23 | 0.22 |
| Before: nightly reports | not completed | not run | 0.05 |
| Before: live reports | 0.01, and P5 fails | 0.04 | 0.01, and P5 fails |

The verdict does not change, because each member's local model learns those amounts by itself. The tests are in `tests/learning/test_lasting_weights.py`.

## Why publishing cannot keep P5 by construction

In the run that fails, the common scale rose to 0.13 and fell again. The checker calls any such return a rollback, whatever caused it. If fraud changes from one pattern to another and back, or
stops outlasting its reports, a snapshot that never returns must keep weights that are worse than the declared rate. The table above and [an earlier attempt](scale-swings.md) show that price.

A member that is cut off is another case. It learns of the lost quorum only after up to eight cycles, and meanwhile publishes what its part of the network has summed. That fits the return of 0.7 at one of
5,000 members, which moved within 38 rounds after the cut and returned after the heal. It was not traced. Only a lag of eight cycles on every snapshot would exclude it. Holding large steps after
the loss of most neighbors would make it rarer, at a cost in disagreement. Neither was built.
