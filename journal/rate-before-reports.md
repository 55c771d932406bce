# Scores miss a fraud rate that changes faster than it is reported

**Open.** Found in the project's own [production study](production-settings.md), and measured again by a model that reviewed the calibration.

| Five fresh seeds, exact sums | Before [the calibration's fixes](intercept-evidence.md) | After |
| --- | --- | --- |
| Weights last 3 days: mean score over the fraud rate; lowest gain against the declared rate | 0.16 to 5.1; -0.35 | 0.16 to 5.1; 0.00 |
| Slow drift | 0.68 to 1.23; -0.07 | 0.65 to 1.23; 0.00 |

**With fast drift, no fix exists.** By default no report is shared within five days. Two streams with the same transactions and the same
earlier frauds look the same for that long, although the fraud rate has tripled in one. No score is within 20% of both. A linear forecast from
the exact rates of 5, 7 and 13 days ago, fitted in hindsight, has a mean absolute log error of 0.57, and the product 0.55. The declared rate is the safe
answer for the floor, but is itself up to several times off. Refusing serves neither run, because every instant with late labels has such
a pair, so the learner could never score. In these runs the snapshot is no longer worse than the declared rate. On 14 other seeds, two
still reach -0.06 and -0.05. The test is `test_scores_follow_a_fraud_rate_that_changes_before_it_is_reported`.

## Failed attempts with slow drift

Other rules for the published rate were replayed on recorded states: 14 production seeds and 105 of the family with reports after 20 s,
from seed 100. In some of those production runs the fraud rate rises fivefold in 90 days.

| Rule | Error where weights last 90; 48 days | Runs below the floor: fast drift; family |
| --- | --- | --- |
| Unchanged | 0.25; 0.42 | 2; 20 |
| Extrapolating the reports' recent trend | 0.21; 0.38 | 2; 25 |
| Extrapolating the change since genesis | 0.20; 0.36 | 2; 22 |
| Publishing small changes as far as drift explains them | 0.24; 0.41 | 2; 30 |
| Following the rate although the weights are stale | 0.24; 0.36 | 14; 20 |
| A weight of the reported share, not of its square | 0.23; 0.40 | 2, with twice the mean deficit; 20 |

Each trades the floor for calibration, and none comes near 20% at all times. The second extrapolation also overshoots a wrong `base_rate`.

## A young alliance's change was shrunk twice

In `test_new_alliance_waits_for_its_reports_and_stays_calibrated`, at a delay of 200 s, the fraud rate ends at 1.29 times the declared one,
and the reports support about 1.1. After [the higher threshold](floor-limits.md), almost none of that was published. The mean score fell from
0.80 to 0.76 times the rate, and the test's target was moved, as a reviewer noted.

The change is multiplied by the squared share of reported frauds, and so is its noise. The threshold against that noise stayed the same.
It now falls in proportion. On 28 recorded runs of that size and delay, the error goes from 0.144 to 0.132.
`test_rise_is_not_shrunk_twice_while_reports_are_incomplete` shows the cause.

**That does not restore the test.** Over 14 noise seeds in the simulator, the mean rose from 0.786 to 0.800, and 6 pass instead of 4 or 5. The test's own
seed has 0.79. The declared rate gives 0.775, and a rise of 0.1 logits without noise would give 0.81 at its present weight. A higher weight would also publish
more of the error from a wrong `label_delay_s`.

**No further cause was found.** At 79efb7e the test's own seed has 0.798. The fraud rate is 0.24 logits above the declared one. The reports show 0.14, of which 0.05 is
published, and the estimate of the weights' mean is 0.035 too high. That estimate was the suspect, but it has no clear bias. On exact sums in rounds 1,050 to 1,500,
it moved the scores by -0.02 over six noise seeds of this workload, and by 0.03 over 14 other workloads, with deviations of 0.05 and 0.12. On those 14, the mean score's
error was 0.02 with a deviation of 0.10. This workload's rate rises by almost two deviations of theirs, mostly in the last label delay. Dropping the threshold would
probably pass on this seed, by a few thousandths, and would undo [its gain](floor-limits.md) elsewhere.

The original case, `[200]`, is therefore an expected failure with its original assertions. It starts with its own noise seed, and continues with nine more so that rounding cannot
make it pass. A separate test keeps its limits on gain share, and compares the scores with the rate of one delay earlier.
