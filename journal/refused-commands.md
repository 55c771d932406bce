# A refused command changes nothing

Found by an independent tester of the operator's tools.

**Symptom.** Two members' data volumes were swapped. Both starts were refused, but the member with cap 2
then had the other's spend of 4, and was exhausted for good.

**Cause.** The start compared the ledger with its own start marker, and recorded a disk loss, before the
learner read the identity in the checkpoint. Elsewhere, `restore` replaced another member's data, `backup`
and `audit` named it as this member's, and a start with a busy port or a restore without a cap had already
created or upgraded files. `doctor` read no log, so it passed a directory on which no learner could start.

**Fix.** `check_stored_identity` reads without writing. `run`, `backup`, `restore`, `audit` and `doctor` call
it first. A start also checks the lock, the batch log and both ports before it opens the store. If the
checkpoint is damaged, `restore` refuses a ledger that begins with another first start than the backup's.

**Cost.** A start reads the checkpoint and the batch log once or twice more. This was not timed. A directory
whose first checkpoint was never written has no identity, as before.

**Test.** `tests/operations/test_refusals.py` compares all files before and after 30 refusals.
