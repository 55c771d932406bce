# Stolen cards inflated all scores

**Found by** an independent tester, with 3 stolen cards a day that each pay 3 to 8 times at one merchant. All scores were 2.6 to 15 times too high.

**Cause.** Any 4 frauds at one merchant in a block counted as a burst, even if the block had its usual count. Removing them lowered the level, or made the newest blocks look as if their labels were missing, which raised it.
Nothing compared the final weights with unadjusted counts.

**Fix.** A burst needs a block with excess frauds, or a merchant with most of all frauds. `level_bounds.py` then keeps the level between the plain rates of the usual period and of the newest rows.

| Change, on 120 histories that are mostly such cards | Failures |
| --- | --- |
| None | 15 |
| Bursts only in blocks with excess frauds | 3 |
| The bounds alone | 3 |
| Both | 2 |
| An exact recalibration instead of bounds | Fewer, but 15 tests of real bursts and missing labels fail |

The lower bound was first the median of five periods. One burst that covered a third of a short feed touched three of them, and raised the level to 2.8. It is now the second lowest.

**Test.** `tests/local_model/test_stolen_cards.py`.

## The floor overruled the member's own reports

**Found by** `test_complete_reports_overrule_a_trained_snapshot_that_is_too_high`. The rate could not fall below 95% of a trained snapshot's, however many reports showed that it was 3 times too high.

A member with a third of the alliance's fraud, and one that reports a third of its fraud, send the same rows. [local-late-reports.md](local-late-reports.md) had served the second.
The floor now fades as frauds become over 30 days old. So a score estimates the probability of *reported* fraud.

| With a snapshot at 3 times the rate, 100 histories | Failures | Mean gain |
| --- | --- | --- |
| Before | 65 | 0.026 |
| Now | 3 | 0.346 |
| No floor at all | 2, but 18 tests of young feeds fail | |

That was measured with the floor limited by the upper bound above. It then pushed the level to that bound, and one history scored 2.0 times its rate.
Letting it fade entirely moved the mean log level of 300 histories from 0.029 to 0.005, and the mean gain from 0.3691 to 0.3705.

A younger feed keeps the floor, since it cannot have seen its long delays.

## One card looked like a compromised merchant

**Found by** the oracle. The merchant of any burst got the filters' full estimate, which no forecast had validated. Now only a flood, or a campaign at several merchants at once, gets it.
With 10 payments of one card at a merchant with 1% of the rows, that merchant's score five days later fell from 17 to 6 times the others', on average.

**Still open.** The right factor is about 1. Without the card, those rows equal the start of an attack with many cards, which must score high.

| Attempt, on 300 ordinary histories and 150 with mostly stolen cards | Mean gain | That factor |
| --- | --- | --- |
| The product | 0.3692, 0.1763 | 6.5 |
| All rows count less, by the root of a design effect from pairs of frauds at one merchant | 0.3703, 0.1783 | 6.3 |
| By the whole design effect | 0.3702, 0.1786 | 6.4 |

Neither was kept. The fix needs each fraud's card in the sample. A report does not carry it, and the transaction store does not have it.

**Tests.** `test_merchant_of_a_stolen_card_is_not_scored_as_a_flood`, and the expected failure after it.
