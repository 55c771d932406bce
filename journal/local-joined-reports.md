# The local model without statistical matching

## Problem

The local model inferred from its sample which transactions each report belonged to. A column that only one feed had gave
scores of up to 355 times the fraud rate. With [the join](report-join.md), a report has its transaction's features and time, or waits.

## Options

| Estimator behind the join | Failing irregular feeds of 2,000 | Accuracy tests that newly fail, of 570 |
| --- | --- | --- |
| That of 0.5.0, without the matching | 3 | 0 |
| A rewrite with lognormal delays and a hidden Markov level | 14 | 39 |

The first was kept. In the product, seeds 8,100,000 to 8,101,999 had 3 failures and levels of 0.43 to 2.4. After the change in
[local-control-weights.md](local-control-weights.md), seeds 9,300,000 to 9,301,999 had 2, and 0.34 to 2.6.
Three seeds that earlier searches selected are still over five times off. Two never send most of their reports (0.12 and 0.19). In the third,
one merchant's flood has 72% of the rows and no labels (5.8).

A transaction without a time is placed by its arrival and a hash. The join passes that arrival as a negative time, so its report gets the same
position. The merge first preferred the transaction's equal time and marked it as copied, which the thinning later discarded:
levels of 0.3 to 0.65 in feeds that were partly untimed.

## Stored reports

The sample of 0.5.0 has every report as it came, and each refit matched them again.

| Option | Result |
| --- | --- |
| Train on them as they are | A column that only the reports of a period had gave 32 to 37 times the fraud rate, or at most 0.012 times. |
| Store the matched sample | Reports whose transactions come later are lost. |
| Hand those to the join | A key lacks one bit of its id's hash, so half of the candidates would wait for good. |
| **Store the matched times and values, and the keys of the reports that were left out** | A transaction with that key releases its report. |

The matching runs after the replay, since the batch log has unjoined reports too. On 200 irregular feeds that 0.5.0 had trained, 195 had
the same logits to 0.02 before the control weights changed. The other five are labelled feeds with a burst or flood, for which
[the test for its end](local-campaign-end.md) is new.

Two parts stay in the local model. Frauds whose transactions 0.2.0 or 0.3.0 lost still need thinning: without it, resent frauds gave
10 to 290 times the rate. And later labels without a time, which the learner does not join, are spread over the transactions.

**Limit.** A report of a transaction from before the upgrade counts with its own features, and nothing checks them any more.
