# One check for `backup`, `audit` and `restore`

Found by an independent tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A backup with a zeroed start marker succeeded, and could not be restored | The marker was copied unchecked | `backup` writes a new one from the ledger. `restore` replaces a damaged one, and also reads the backup's, which `cp member/*` omits. |
| `audit` passed a backup with a truncated batch log | It read only the ledger | `backup` and `audit` call `verify_backup`, which checks every hash and loads the key and the roster |
| A killed `backup` or `restore` left a hidden directory with rows and keys | Nothing removed it | SIGTERM and SIGHUP remove it. After SIGKILL the next run does, or for a restore the next start. A backup's is no longer hidden. |
| One flipped bit in an old ledger record made every later backup fail (a second tester) | The copy needed every record | `backup` warns and keeps the readable ones, and restoring it repairs the ledger. Its audit fails until then. |
| A backup had a batch that was refused afterwards (a tester of the core) | It copied a frame whose sync was still running | Beside a running learner, it copies only up to the confirmed position |

`restore` runs the same checks, but only warns about the backup's member files and about gaps in its ledger.
Refusing would block a member whose own files are intact, or who has no other backup.

**Cost.** `meshwell-backup/3` adds the hashes of the member's files, so earlier releases refuse it.

**Test.** `tests/operations/test_backup_checks.py` damages each file of a member and of a backup, and kills both
commands at each sync.
