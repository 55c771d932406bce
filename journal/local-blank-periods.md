# A newly filled `merchant_id`, `mcc` or country multiplied local scores

**Found by** our own probe, and shown on a learner through the API. `meshwell ingest` stops with an error if it still knows such a report's id.

**Symptom.** Both feeds began to fill the column 4 days before the end of 90. The mean score was 38, 36 and 22 times the fraud rate.

**Cause.** Reports had values for transactions that were sent without any, so having a value looked like fraud. The rule for this
([local-mixed-feeds.md](local-mixed-feeds.md)) compares single values, which the sample has too few of in a large field.

**Fix.** `blank_periods.py` finds runs of over 200 controls with the missing value, in a field that is otherwise filled. A report in such a run takes a
control's value, also in the field's crosses. The levels are 1.0 to 1.1. A first version recognized every field by its number of distinct
values, and so missed a country that is always the same. It also erased a value that only frauds have, so the field must now be filled in over 50 controls.

**Limits.** Reports without times are not corrected. Nor are reports that lack a value which their transactions had, or a column that
only the reports ever fill, since a value that only frauds have gives the same sample.

**Test.** `tests/local_model/test_blank_periods.py`.
