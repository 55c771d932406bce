# Field priors, and a Poisson likelihood

On compromised terminals at epsilon 100, the snapshot had under half of the pooled model's average
precision. The rule's priors were constants that had been tuned on one workload. We also looked for a
structural gain on the standard workload, and found none above 0.002.

## Method

Figures are gain shares from round 1,800 on seeds 3 to 6 (family: 100 to 110), on one shared state
with exact sums. Repeats with other noise differ by about 0.001 on the standard workload, 0.004 with
32 members, and 0.015 on `uneven` and the family. Smaller differences mean nothing.
`experiments/information-filter/terminals.py` replays 90 days of terminals (seed 3) through four
members, with reports after 7 days that are shared at once. Its average precision varies by 0.02.

## Terminals

| Change, each on top of the last | Average precision |
| --- | --- |
| None | 0.22 |
| No floor on the averaged variance | 0.31 |
| A floor on members' weights, a Poisson likelihood, the learned campaign size | 0.45 |
| The variance's floor restored (at a stronger Poisson term, which gave 0.41) | 0.25 |
| Members' weights without a minimum noise variance, so that they clear that floor | 0.46 |

The priors were not the obstacle. Members divided their weights by at least 0.25, where the noise's
variance was 0.011, so that one fraud would not look like proof of a campaign. The floor on variances
then hid the sums. The likelihood now knows how large one fraud is, which does the same job: without
that term, the log loss was 0.045 instead of 0.034.

`meshwell backtest` on that file, with the network, 4 members and `--report-feed live`, gives 0.41 against
the pooled model's 0.60. That is 0.68 of it, and the aim of 0.8 is missed. A terminal has one row a day,
so its windows' curvatures are mostly noise, and a weight rises by only about one logit per report.

### A sparser stream

That file was not kept. `experiments/field-priors/write_terminals.py` writes another, with 5,000 terminals and 450,000 rows. Seed 3,
one run each; the pooled model was not measured. None of these changes was kept, because none was tried on other streams or attacks.

| Change | Average precision | Without the scale of stale weights |
| --- | --- | --- |
| None | 0.08 | 0.10 |
| The wide prior; a campaign weight of 6; four times the campaign rate | 0.11; 0.10; 0.09 | 0.12; 0.12; 0.10 |
| A window's typical probability includes the other fields' mean weights | 0.08 | 0.14 |
| That, and a field variance of at most 0.02 | 0.18 | 0.21 |

- The three small fields' estimated variances stay at their maximum, and their weights have deviations of 0.4 to 0.7.
- Their medians add up to -2 logits, which `CycleWindows.probabilities` omits. At a terminal's weight of 5.4 it is 0.82, so
  the likelihood saturates and further reports change little.

## All changes together

By `experiments/group-alarms/harness.py`, which has the alarms and members' own limits. The standard
workload has three noise seeds, and the others one, from shortly before the last changes.

| | Standard | Round 273 | Uneven | 32 members | Card testing |
| --- | --- | --- | --- | --- | --- |
| Before | 0.9510 | 0.861 | 0.670 | 0.890 | 0.862 |
| After | 0.9504 | 0.863 | 0.691 | 0.898 | 0.862 |

## Each part by itself

These are from `surrogate.py` at 6bb57a5, with `experiments/field-priors/variants.patch`.

| Variant | Standard | Round 273 | Uneven | 32 members | Family | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.9545 | 0.861 | 0.723 | 0.900 | 0.633 | |
| Drift from the field's estimated variance | 0.9549 | 0.856 | 0.724 | 0.906 | 0.623 | Yes |
| Estimated campaign size and rate | 0.9551 | 0.854 | 0.721 | 0.901 | 0.631 | The size |
| Poisson term at full strength | 0.9502 | 0.862 | 0.720 | 0.899 | 0.641 | At 0.4 |
| Without shifts, interference and minimum variance | 0.9537 | 0.862 | 0.705 | 0.898 | 0.638 | The first two are removed |
| Without the limit on gains | 0.9539 | 0.860 | 0.723 | 0.900 | 0.633 | Removed |
| Without the curvature's relative variance | 0.9544 | 0.859 | 0.712 | 0.898 | 0.649 | Stays: an oscillating attacker moved weights further without it |
| Without the variance of refused steps, and its growth limit | 0.9534 | 0.865 | 0.710 | 0.899 | 0.600 | Both stay |
| A campaign starts at any time within its window | 0.9531 | 0.867 | 0.717 | 0.902 | 0.648 | No |
| Campaigns that began before the alliance | 0.9523 | 0.863 | | | | No |
| Windows by the campaign rate too | 0.9553 | 0.865 | 0.713 | | | No |
| Members' true counts (an oracle) | 0.9555 | 0.866 | 0.704 | | | |
| Each member gives more norm to its local merchants | 0.9558 | 0.868 | 0.722 | | | No |
| The same from true shares (an oracle) | 0.9567 | 0.877 | | | | |
| Half the noise's variance (an oracle) | 0.9619 | 0.887 | | | | |

`experiments/field-priors/member-allocation.patch` has the variant for local merchants.

## Where the standard workload's loss is

Refitting the final snapshot on held-out rows regains 0.014 at campaigns that it missed, 0.005 at ended
ones, 0.03 at other merchants (the pooled model misses much of that too), 0.009 in the two crosses and
0.004 in all other fields. Rescaling the snapshot's fields, with factors chosen in hindsight, gains at
most 0.002, so post-processing has no headroom. Halving the noise's variance gains only 0.007: a gain of
0.015 needs about four times the information.

## Wrong guesses

- **A variance about zero.** The intercept can offset a field's mean. A mean that wandered raised the
  estimate, hence the drift, hence the mean: the amount field reached -13 and a variance of 110. The
  variance is now about the field's mean, and at most 0.2.
- **Observed frauds in the member's variance.** It gave 0.41, but weakened the evidence under every
  hypothesis, and wholly fraudulent terminals stayed at 1 to 4 logits.
- **Shrinking a noisy curvature toward the exposure.** It lowered 0.39 to 0.37.

## Left

- Drift is taken to be proportional to the field's variance. The state has no history from which to
  estimate it separately, so a stationary field is tracked too quickly.
- The campaign rate is a constant. Estimating it changed nothing.
- The intercept's shift under an oscillating attacker among 12 members is chaotic: from 0.7 to 2.8
  logits on one seed, as unrelated constants change by a tenth. The tested bound of 2 holds with the
  intercept's interference at 1 instead of 0.7, but has no margin by construction.
