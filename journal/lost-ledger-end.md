# A backup hid that the end of the ledger was lost

**Found by** an independent tester of the operator's tools.

**Symptom.** `ledger.log` was deleted, and the operator followed `doctor`: back up, then restore the newest backup. That
backup's audit passed as an empty ledger. After the restore, the audit passed without the earlier declarations or a note on
damage, and every earlier anchor failed. An older backup had all of those records.

**Cause.** `backup` keeps the readable records of a damaged ledger. A gap between them breaks the hash chain, but any
prefix of a chain verifies.

**Fix.** If the last records are lost, `backup` appends the newest readable state as an entry without a predecessor. The
backup's audit then fails, and after a restore the audit names the damage, as for any other gap. `doctor` and `backup`
advise restoring the previous backup first, because a restore merges the ledgers.

**Test.** `test_lost_end_of_the_ledger_stays_visible_in_backup_and_restore`, which also follows that advice.
