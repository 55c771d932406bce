# A column that ended lowered all local scores

**Found by** an independent tester, who retired `entry_mode` and stopped sending it. The mean score fell to 0.75 of the rate.

**Cause.** The missing value had a correction of 0. That is the mean of the field's logits, which is below the logit of its mean odds.

**Fix.** The part of a missing value's weight that no row has determined is the one that keeps the field's mean odds. This applies to every field, retired or not. The tester's case gives 0.90.

**Still open.** While the first late reports of such rows come in, the level is about 0.8: the filters start the value at 0, and overstate how much of it they have learned. A cross of the column has no single missing value.

**Test.** `test_column_that_ends_keeps_the_level`.

## The first version crashed on feeds without an ordinary row

**Found by** `tests/audit/test_canaries.py` and an independent tester. With only one merchant's flood, the mean had no weights, so the refit raised, also at every later start. Such a field now gets 0.
`tests/local_model/test_degenerate_feeds.py` fits 2,400 feeds of few or equal rows.
