# Commands took a failed read for damage

**Found by** reading the code, after the [same mistake in the learner](read-errors.md). Tests that inject EIO confirmed it.

| Command | Symptom while reads failed over intact files |
| --- | --- |
| `restore` | It succeeded without the ledger's records since the backup, and ignored a start marker that had the only record of a higher spend. |
| `backup` | It called the ledger corrupt, or stored it with gaps. |
| `audit` | It passed an old ledger, because it ignored the start marker that showed a higher spend. |
| `doctor` | It called the ledger corrupt, and advised a restore, which loses rows. |

**Cause.** So that a restore works despite a bad sector, `SalvageFileSystem` returned zeros at the first failed read,
and every command used it.

**Fix.** `audit`, `doctor` and all reads of a backup report the error. `backup` and `restore` retry a file's sectors
until none has been read for 5 s. They then refuse if the whole ledger or several files are unreadable, or if neither
the start marker nor an intact ledger gives the spend. A file that cannot be opened is an error too. The operator
declares a permanent loss by moving the file away.

An independent tester of this fix found two faults. After the ledger was moved away as advised, `backup` failed for lack
of any record, which left the intact rows without a way back. It now takes the start marker's record. And `doctor` never
read the marker, so it passed while an unreadable one stopped every start.

**What remains.** Some sectors of one file that fail for over 5 s, beside readable ones, look like bad sectors, with
which a restore must work. It omits their records with a warning, takes the spend from the marker, and keeps the file
in `replaced-*`.

**Cost.** 5 s per file with a bad sector.

**Test.** `tests/operations/test_read_errors.py`. 12 of its 18 cases failed before their fixes.
