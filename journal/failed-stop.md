# A stop on a full disk dropped the waiting rows, and exited with 0

Found by an independent tester of the core: 20,000 of 20,000 deferred rows were skipped at the next start.

**Cause.** Only the last checkpoint stores them, and the daemon ignored its failure. If an earlier checkpoint had failed within
25 rounds, the stop did not even try, although the disk might have space again.

**Fix.** The stop always tries. If the checkpoint or the ledger fails, it prints the consequence and exits with 1. The rows are
still skipped and counted, as after a crash, and stay in the local model.

**Test.** `tests/core/test_failed_stop.py`.

**Open.** The same tester showed that after such a fault the next process counts again the rows that the last one had counted since
its last durable record: 66,800 for 50,000. The disk is the same whether that process died at its last write or ran on, so the
count is too high in one run or too low in the other. `test_restart_after_failing_writes_counts_no_row_twice` is an expected failure.
