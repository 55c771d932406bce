# A restore under a raised delay shared the backup's waiting rows again

Found by an independent tester of the operator's tools: 2,000 of 2,000 rows were shared twice, and the audit passed.

**Cause.** A restore resets the fence, and a start without a fence ignored the stored delays, because it fences all earlier rows
anyway. But the fence applies only to new batches, and not to the rows that wait in the backup.

**Fix.** The record of a restore has the shortest delays of all ledgers and markers as its earlier delays, and the start skips what
was due under them. The start marker is now also rewritten when a delay changes, so it shows a delay that was lowered after the backup.

**Rejected.** Skipping all of the backup's waiting rows would also cover a lowered delay whose marker is lost, which the
[neighbors](ledger-summaries.md) now reveal. Every restore would lose days of reports, and pause sharing for a whole delay.

**Tests.** `test_delay_that_is_raised_with_a_restore_repeats_no_waiting_row` and `test_start_marker_keeps_a_lowered_delay_for_a_restore`.
