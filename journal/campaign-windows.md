# Windows for drift, and windows for campaigns

## The problem

The standard workload's gain share was 0.935 in real processes, against a required 0.94. Earlier searches for
constants had found nothing, so the loss was split by the merchant of each held-out row, relative to the pooled model:

| Rank under 50 | 300 | 1,000 | 3,000 | The rest | Campaigns under 60 s old | Older | Ended |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.002 | 0.003 | 0.005 | 0.008 | 0.015 | 0.004 | 0.003 | 0.002 |

A window's information grows with the square of its length, because its noise is added once. Quiet merchants thus
need longer windows. But halving the merchants' couplings lost 0.013: a campaign at a popular merchant went
unseen for longer, and the other fields absorbed it. One coupling served two purposes, and tuning had found their compromise.

## Method

`experiments/campaign-windows/variants.patch` has the variants and the harness, which is that of
[group-alarms.md](group-alarms.md) with exact sums. Its noise is seeded by cycle and parameter. It evaluates every
third cycle from round 1,680, because six evaluations depend on where a few campaigns fall within their windows.
Figures are means of standard seeds 3 to 8. Other noise moves one by 0.0004.

## The rule

A campaign is unseen for half a window, which costs its rate R times the window's length L. Drift is tracked with a variance
proportional to 1 / (S √L), where S is the SNR per time scale. The sum is least at a coupling proportional to (R S)^(2/3). R is
taken to be proportional to the parameter's rows, up to a cap. The coupling is the greater of that and the old formula, whose factor
could then fall from 6 to 3.5.

| Variant | Standard | Round 273 | Windows per cycle |
| --- | --- | --- | --- |
| Before | 0.9506 | 0.866 | 393 |
| Both couplings; S without the weight's odds | 0.9545 | 0.863 | 357 |
| And a higher coupling for drift in the first 100 cycles | 0.9545 | 0.870 | 368 |
| And S with the whole odds | 0.9530 | 0.869 | 383 |
| S with their root | 0.9550 | 0.871 | 375 |
| **That, but the old coupling in the first 128 cycles, as built** | 0.9550 | 0.866 | 374 |

As built, card testing gives 0.907, `uneven` 0.674 and 32 members 0.890. With the product's averaging, the last but one row
raises seeds 3 and 4 from 0.953 and 0.925 to 0.956 and 0.931.

The higher coupling in a young alliance was removed again. At 9ec2e48 it exposes a violation of P5 on random seed 3240, where
one of four members goes back by 0.1 in round 250. Its cause was not traced. With 100 cycles instead of 128, which is
the longest window, noise alone undid 0.08 of a trained model on one seed of five, where a test allows 0.05 and the others gave at most 0.014.

These also had a floor on the step's correction and a prior by rows (see below), which together give 0.9511:

| Variant | Standard |
| --- | --- |
| The coupling for campaigns alone | 0.9518 |
| And 0.6 of the merchants' coupling for drift | 0.9534 |
| And 0.6 of that of `mcc` and the crosses | 0.9561 |

With a coupling for campaigns in the crosses too, a similar variant gave 0.9520. A field's count of campaigns therefore
falls with the square of its size relative to the largest.

| The first table's second row; two noise seeds | Card testing | `uneven` | 32 members | Family seeds 100 to 107 |
| --- | --- | --- | --- | --- |
| Before | 0.904, 0.905 | 0.656, 0.661 | 0.889, 0.888 | 0.594, 0.575 |
| After | 0.908, 0.908 | 0.673, 0.674 | 0.888, 0.892 | 0.590, 0.561 |

The family may lose 0.01, which is within its noise. Faster drift would explain it: drift is still not estimated.

With reports after 20 s, nothing changed: 0.9235 and 0.9234, and 0.854 twice with 32 members. Late labels therefore
keep the old coupling. With the new one, the mean score of eight members at a delay of 200 s was 0.79, 0.95 and 0.93 of the
fraud rate on seeds 3 to 5, against 0.82, 0.97 and 0.97. A test requires 0.8 on seed 3, so it has little margin.

## Not kept

| Variant | Gain by itself | Why not |
| --- | --- | --- |
| Rows of popular or uncertain merchants count less in the collinear fields | -0.002 to 0.000 (six evaluations) | Those fields lose as much information as error. |
| The chance of a campaign in the *prior* follows the rows | 0.000 | The sums decide. |
| A floor on the step's correction, which lowers a quiet weight by 0.015 per window | 0.0003 | Too small |
| Twice the merchants' initial variance, and 0.6 of the drift | 0.001 | A wider prior breaks the bound on one member's shift. |
| No limits on members' own sums | 0.0025 | Of that, a mean square of 6 gives 0.0016, and a share factor of 100 gives 0.001. Neither ran with the neighbors' limits. |
| Shorter windows while a variance is over 0.3 | -0.001 | |
| Alarms from a level of 3, with a drift of 0.4 | 0.003 on card testing | 20 more windows per cycle, where bytes are at their limit |
| A groups' share of 0.25; groups' windows twice as long | 0.001 each on card testing | |

The product's averaging and neighbors' limits cost 0.002 with 600 members, and 0.015 in round 273.

## Wrong guesses

- **That collinear fields are the loss.** They spread a missed campaign, but the remedy is to miss it for less time.
- **Rows estimated as exposure over odds.** A falling weight then shortens its window, and with a higher chance of a campaign the
  step's correction lowers it further. Quiet merchants ran to -3.7, and the gain share to 0.917. Only positive weights are divided out.

## Left

Most of the loss on card testing is floods of about 15 frauds per cycle, which add one deviation per window to a group's level.
