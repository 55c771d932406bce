# A large batch of reports ended a learner without a neighbor

**Found by** an independent reader of the privacy proof, on real processes.

**Symptom.** A learner that had heard no neighbor exited on each batch of over 4,000 fraud reports. So did one just after a pause.

**Cause.** A batch is applied in steps of 4,000 rows, and `_take_part` did not slice `transaction_times`. Nothing read that column
until reports before the first neighbor were [checked against a proved loss](ledger-summaries.md).

**Fix.** It is sliced. All other columns of `TimedBatch` already were.

**Test.** `test_each_step_has_its_own_transaction_times_before_the_first_neighbor`.
