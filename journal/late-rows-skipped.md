# After a crash with a backlog, late rows count as skipped (open)

An independent tester sent 1,000 late rows to an isolated learner, and killed it. The next process reported a `skipped_row_count` of
1,000, although no row had been scheduled. Only the count is wrong.

A replay compares rows with the ledger's last watermark, so deferred rows that a crash dropped come out as late.
`RowScheduler.reset_counts` counts them as skipped if the checkpoint had a backlog, and cannot tell them from rows that arrived late.

No fix was attempted. An exact count needs each batch's watermark in the batch log, which changes its format. The checkpoint's
watermark is no substitute, because the watermark advances between checkpoints.

Test: `test_crash_with_a_backlog_does_not_count_late_rows_as_skipped` in `tests/core/test_pauses.py`, an expected failure.
