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

**Fix.** The two readings rank the rows alike, and differ only in the level: the labelled rows' fraud rate, or the frauds' share of all rows.
No stored value tells which is right, so the migration marks the history as incomplete. Until the transactions are resent, a mean score of over three times
both that share and the snapshot's mean is lowered to the higher of those two. Unlike the attempt, this converts no label, so it ends with the resend.
It leaves a labelled half as it is, and any labelled share whose rate is within three times the snapshot's.

**Limit.** A member that labelled under a third of its rows, at over three times the snapshot's rate, scores too low until it resends. Its status says so.

**Test.** `test_labels_for_reviewed_rows_count_as_without_an_upgrade` now passes unchanged. `tests/migrations/test_local_checks.py` has the other feeds.
