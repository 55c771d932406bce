# Wrong counts of skipped rows

Independent testers of the core found the first two on real processes, and read the third from the code.

| Symptom | Cause |
| --- | --- |
| An isolated learner got 1,000 late rows and was killed. The next process reported them as skipped. | A replay calls every row behind the ledger's watermark late. With a backlog in the checkpoint, all of those counted as dropped. |
| After a heal, all 3,000 waiting rows were shared. After a crash, over 2,000 of them were reported as skipped. | The checkpoint's count of deferred rows stood for the whole catch-up. |
| Up to 511 skipped rows per segment were in no count. | The block that contains the earlier process's watermark was skipped unread, and none of its rows counted. |

**Fix.** The count is no longer inferred. While any cycle is deferred, each ledger record is accompanied by a record in the batch log
with the number of deferred rows. The ledger itself would be simpler, but it goes to auditors and has no exact count. The
checkpoints at the start and end of a backlog are gone. A partly shared block is read once, only to count its other rows.

**Cost.** One small synced write every 14 rounds during a backlog, and a new kind of record in the unreleased version 4.

**Tests.** `tests/core/test_deferred_rows.py`, and `test_crash_with_a_backlog_does_not_count_late_rows_as_skipped`.
