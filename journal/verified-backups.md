# One check for `backup`, `audit` and `restore`

Found by an independent tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A backup with a zeroed start marker succeeded, and could not be restored | The marker was copied unchecked | `backup` writes a new one from the ledger. `restore` replaces a damaged one, and also reads the backup's, which `cp member/*` omits. |
| `audit` passed a backup with a truncated batch log | It read only the ledger | `backup` and `audit` call `verify_backup`, which checks every hash and loads the key and the roster |
| A killed `backup` or `restore` left a hidden directory with rows and keys | Nothing removed it | SIGTERM and SIGHUP remove it. After SIGKILL the next run does, or for a restore the next start. A backup's is no longer hidden. |

`restore` runs the same checks, but only warns about the backup's member files: it does not install them, and
refusing would block a member whose own are intact.

**Cost.** `meshwell-backup/3` adds the hashes of the member's files, so earlier releases refuse it.

**Test.** `tests/operations/test_backup_checks.py` damages each file of a member and of a backup, and kills both
commands at each sync.
