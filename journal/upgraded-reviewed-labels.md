# An upgrade inflated the scores of a member that labels only reviewed rows

**Found by** an independent tester of upgrades.

**Symptom.** 0.4.0 had stored all transactions, and labels for every 50th and for the frauds. The upgrade raised the mean score from
3.7 to 29 times the fraud rate, until the next label of 1.

**Cause.** A label of 1 becomes a report when it meets its unlabelled transaction. 0.4.0 did not record that meeting. Without reports,
only the labelled rows trained.

**Fix.** Stored labels of 1 count as reports if they exceed three times the declared rate among the labelled rows, and do not among
all rows. In both orders of the files, the tester's case now gives 0.58, as it does without an upgrade.

**Limit.** An upgraded member with a labelled product of over three times the declared rate, beside unlabelled rows that never get
reports, stored the same rows. Its scores are then those of all rows together.

**Test.** `test_labels_for_some_rows_count_as_without_an_upgrade` in `tests/local_model/test_upgrade_scores.py`.
