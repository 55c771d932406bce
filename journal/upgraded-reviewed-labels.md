# An upgrade inflated the scores of a member that labels only reviewed rows

**Found by** an independent tester of upgrades.

**Symptom.** 0.4.0 had stored all transactions, and labels for every 50th and for the frauds. The upgrade raised the mean score from
3.7 to 29 times the fraud rate, until the next label of 1.

**Cause.** A label of 1 becomes a report when it meets its unlabelled transaction. 0.4.0 did not record that meeting. Without reports,
only the labelled rows trained.

**Attempt.** `experiments/reviewed-labels` counts stored labels of 1 as reports if they exceed three times the declared rate among the
labelled rows, and do not among all rows. The tester's case then gave 0.58 in both orders of the files, as it does without an upgrade.

It was undone. A second tester showed that it cut the scores of a partly labelled feed with a flood, or with 1.2% fraud, to 0.3 of the rate for
good, and still left reviewed labels at 15 times such a rate. 0.4.0 stored both feeds alike, and marked a resent label as it marked one that met a transaction.

**Still open.** The changelog asks for a resend, which repairs the model. So did the next file with labels of 1, in one run.

**Test.** `test_labels_for_reviewed_rows_count_as_without_an_upgrade` in `tests/local_model/test_upgrade_scores.py` is the expected failure.
