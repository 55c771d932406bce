# A backfill discarded inherited weights

**Found by** an independent tester of upgrades. A member loaded older history on 0.5.0, and lost the weights from 0.3.0 at its first start on 0.6.0. Scores changed by 0.03 to 3.7 times.

**Cause.** Every fraud that was dated before the upgrade counted as resent, even from a period that the earlier release never had. With all frauds "resent", the inherited weights had no share left.

**Fix.** The guess is deleted. A fraud is resent if its id is known, or if its producer id starts with `resend-`. The second count is stored with the inherited weights.
That also fixed an expected failure: new reports of old rows had counted as resent.

**Cost.** Release 0.2.0 stored no ids, so a resend of its rows under another producer id now leaves its weights half of the scores, until new frauds replace them.

**Test.** `test_old_rows_that_are_no_resend_keep_the_inherited_weights`.
