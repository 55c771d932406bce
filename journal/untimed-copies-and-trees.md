# Reports of rows without a time missed the trees

**Found by** an independent tester. Rows without `event_time` were resent with it and with `card_id`. The trees then saw 0 of 1,060 reported frauds, or kept all 530 retracted ones.

**Cause.** The join stores a missing time as `-arrival_s`, and gives it to each report and retraction of that row. The fix for reused ids took only NaN for missing. So the statement seemed 114 years from its row, and about another transaction.

**Fix.** `LabelTable.merge_statements` turns a negative time into NaN. Stored statements of earlier releases pass through it too. It costs one copy of the statements per merge.

**Test.** `test_statements_joined_to_copies_without_a_time_reach_the_resent_rows` in `tests/local_features/test_training.py`.
