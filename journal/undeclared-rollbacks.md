# An anchor passed on a truncated ledger

Found by an independent tester of the operator's tools.

**Symptom.** An old copy of the data directory was put back, and the learner started. `audit --anchor` exited
with 0 and cited a declared restore, although nobody had run one.

**Cause.** The start recorded the loss exactly as `restore` does. Also, a restore from before the anchor could
excuse the removal of a later one.

**Fix.** A start's record has `is_loss_undeclared`. An anchor ends with the time of its last restore, and only a
declared restore after that one explains missing records. Without an anchor, the audit now fails if the start
marker has spend that the ledger lacks. Records of earlier releases do not say who wrote them, and still count
as declared.

**Cost.** One field in the ledger record, and a longer anchor after a restore. Earlier anchors still verify.

**Test.** `test_anchor_detects_an_older_copy_of_the_data_directory`.
