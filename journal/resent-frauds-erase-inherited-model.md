# Duplicate reports erased a local model of 0.3.0

**Found by** an independent tester of upgrades. The fix in [local-upgrade.md](local-upgrade.md) had caused it.

**Symptom.** After the upgrade, a cumulative dispute file repeated the earlier frauds. The gain share fell from 0.76 to 0, for good.

**Cause.** Each resent fraud was subtracted from the inherited model's evidence, although the fit dropped it for lack of
transactions.

**Fix.** Only resent frauds that are in the training set are subtracted.

**Test.** `test_frauds_that_are_resent_without_their_transactions_keep_the_model`.
