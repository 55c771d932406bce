# A retry was refused as not stored, and a restart recovered it

Found by an independent tester, on a file system that became read-only after a failed sync. The batch got `outcome_unknown`, and two minutes later `storage_failed`.

**Cause.** Only a failure of the append itself counted as uncertain. After a failed checkpoint, a write fails before it reaches the log, whose end still has the first attempt.

**Fix.** The store remembers an uncertain append until a later one succeeds. Meanwhile every failed write of batches is `outcome_unknown`.

**Test.** `test_retries_stay_unknown_while_a_restart_can_recover_the_batch` in `tests/core/test_disk_faults.py`.

**Cost.** In that period, other batches also get the weaker answer.
