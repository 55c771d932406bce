# A flood among rows without a merchant saturated their scores

**Found by** our own probe, after a tester's feed in which 90% of the rows lacked `merchant_id`.

**Symptom.** With that share, 3,000 recent frauds among those rows raised their mean score to 157 times their fraud rate. With a fifth of the rows, 60 frauds gave 134 times.

**Cause.** The parameter of a missing value was taken for one merchant. A merchant explains its flood, so those frauds were exempt from the limit per block.

**Fix.** The learner passes the parameters of missing values. Such rows have no merchant, and the two feeds give 0.95 and 1.02. If they still have over three times
the others' fraud rate, their frauds are thinned to the limit per block, and a second pass counts them as one merchant. Like any other value, a missing one still explains a burst
if at most 1.5% of the rows have it. Reports without times are spread separately over the rows with and without a merchant.

| Attempt | What it broke | Now |
| --- | --- | --- |
| Only the first pass | Our own generator filled the column recently, with untimed reports. Those without a merchant were spread into the period without such controls, and the other rows scored 0.01 times their rate. Before, the rows without a merchant had scored over 100 times too high instead. | 0.8 to 1.0, and 0.9 to 1.0 |
| The same | A retester gave a fifth of the rows no merchant, and 10% fraud for a month. The other rows scored 2.84 times their rate. | 1.15 |
| A separate fit only if those rows dominate a block | With 85% of the rows, they never do: 5.25. | 0.80 |
| A second pass at any fraud rate | A second retester left the column blank in all rows, or in the oldest 95%. With rows that awaited labels, the whole history passed for one flood: gain shares of -0.01 and 0.13. | 0.58 and 0.65 |
| A second pass without bursts if most rows lack a merchant | The 0.13 stayed, and 60% of the rows with lasting fraud gave a gain share of -0.69. | 0.63 |

**Riskier rows without a merchant.** A third retester left the column blank in all e-commerce rows and up to half of the others, with an ordinary fraud rate. The second
pass then limits most frauds as one merchant's: gain shares of 0.26 to 0.56, against 0.66. `experiments/missing-merchant` also requires three times the declared rate, and gave 0.66.
It was undone: after a campaign among such rows, a fourth retester's other rows scored up to 4.2 times their rate, with gain shares down to -1.67, against 0.35 to 0.53.
The second pass now needs an excess that is unsteady over nine blocks, or that remains between rows with the same risk by their small fields.
With the riskiest 60% of the rows blank, the gain share went from 0.48 to 0.88, and to 0.86 on other seeds. The risk alone gave that too, but a feature
then explained campaigns, and the other rows scored up to 3.0 times their rate. With both conditions it is at most 1.55, as before.

**Limit.** If 85% of the rows lack a merchant and lastingly have 10% fraud, the others score 5.8 times their rate, as with a risky merchant
([local-risky-merchant.md](local-risky-merchant.md)).

**Cost.** A real campaign among rows without a merchant, if those are common, is followed as late as any other rise of the rate.
The second pass weighs the rows twice.

**Tests.** `test_flood_among_rows_without_a_merchant_raises_no_score`, the tests after it, and one on a learner in `tests/core/test_label_changes.py`.
