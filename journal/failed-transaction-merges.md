# A merge of transactions that did not fit blocked all others, and repairs

Found by an independent tester, with a limit on the size of files: the number of segments grew without bound.

**Cause.** After a failure, the store paused all merges for 16 flushes, and then tried the same 48 segments again. A damaged segment
was rewritten only while no merge was due, so never.

**Fix.** As in the store of ids, a failure limits merges to half its rows for 16 flushes. The longest adjacent run within that limit
merges instead. Its result keeps its tier, so a full disk leaves no small segments in the final tier. Repairs come first.

**Test.** `test_merge_that_does_not_fit_is_replaced_by_smaller_ones_and_blocks_no_repair` in `tests/storage/test_transaction_store.py`.

**Cost.** Rows that a reduced merge wrote are written once more when space returns.
