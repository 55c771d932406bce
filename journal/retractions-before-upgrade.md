# Resent reports undo a retraction that 0.3.0 acknowledged

**Found by** an independent tester of upgrades. It is open, and no fix was tried.

**Symptom.** After the upgrade, the original reports were resent without their retractions. The cleared merchant scored 216 times the others.

**Cause.** Resent reports reach the local model, to restore what 0.3.0 did not store. That release kept only a flag of each retraction, so any report
counts as later.

**A possible fix.** Store the time of the upgrade, and drop a flagged id's reports that are older.

**Test.** `test_resent_reports_do_not_undo_retractions_from_before_the_upgrade`, an expected failure.
