# Resent reports undid a retraction that 0.3.0 acknowledged

**Found by** an independent tester of upgrades.

**Symptom.** After the upgrade, the original reports were resent without their retractions. The cleared merchant scored 216 times the others.

**Cause.** Resent reports reach the local model, to restore what 0.3.0 did not store. That release kept only a flag of each retraction, so any report
counted as later. A resent label 1 did the same.

**Fix.** The local model stores the time of the upgrade. A duplicate fraud whose id has the flag, and that is not dated after the upgrade, is marked
in the sample and fitted as a retraction. Any other statement about the id removes the mark. So a resent retraction is compared by its real date, in any
order, which dropping such reports would not allow. The tester's merchant scores 0.99 times the others.

A first version left these retractions out of the inherited model's share, since its weights already have them. But 0.3.0 applied them badly, and the
tester's gain share after the resend was -0.13, against 0.35 now.

**Cost.** A case that was reopened before the upgrade stays retracted, as under 0.3.0, until its retraction is resent too. The receipt still
counts the first resend of such a report as fenced.

**Tests.** `test_upgrade_scores.py` has the case, restarts, labels, later reports and every order. `tests/core/test_label_changes.py` has it on a learner.
