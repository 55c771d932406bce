# A flood among rows without a merchant saturated their scores

**Found by** our own probe, after a tester's feed in which 90% of the rows lacked `merchant_id`.

**Symptom.** With that share, 3,000 recent frauds among those rows raised their mean score to 157 times their fraud rate. With a fifth of the rows, 60 frauds gave 134 times.

**Cause.** The parameter of a missing value was taken for one merchant. A merchant explains its flood, so those frauds were exempt from the limit per block.

**Fix.** The learner passes the parameters of missing values, and `get_merchants` gives such rows no merchant. The two feeds give 0.95 and 1.02.
Like any other value, a missing one still explains a burst if at most 1.5% of the rows have it.

**A regression.** Our own generator then found levels of 0.01. The column had recently been filled and the reports had no times, so those without a merchant
were spread into the period without such controls. As a merchant, the missing value had been kept from deciding other scores, at the price of
scoring over 100 times too high itself. It is again fitted apart if it has too many of a block's frauds, after the limit per block. And reports without times
are spread separately over the rows with and without a merchant. The others score 1.4 to 1.5 times their rate, and those rows 0.9.

**Cost.** A real campaign among rows without a merchant, if those are common, is followed as late as any other rise of the rate.

**Tests.** `test_flood_among_rows_without_a_merchant_raises_no_score`, the tests after it, and one on a learner in `tests/core/test_label_changes.py`.
