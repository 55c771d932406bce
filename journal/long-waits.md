# Rows that waited for over 6 minutes were lost to the shared model

| Found by | How it showed |
| --- | --- |
| An independent tester of upgrades | The first member to upgrade from 0.3.0 has no neighbor. After 6 minutes it skipped its due rows. |
| An independent tester of the core | After 6 minutes of isolation, rows counted as shared although no release had them, and a crash lost them without a count. |

**Cause.** Deferred rows are in memory, so they were limited to 256 cycles. The overflow was skipped or, in isolation, summed at a frozen
model. A new process held its watermarks back instead, but had the same limit.

**Fix.** When the deferred cycles are full, the watermarks stand still, as they do in the warm-up, and the rows stay in their segment
files. They may lag by the drift horizon, beyond which rows describe another model, and by at most a day. Then the oldest rows are skipped
and counted. No overflow is summed while the cause lasts. The watermarks depend on no row, so the proof is unchanged.

A process that had heard no neighbor also omitted the tolerance when it judged whether its start was quick. With a share delay of 4 s or
less, it therefore skipped the rows behind lagging watermarks.

**Cost.** Up to a day's rows on disk, at 17 bytes plus 2 per field before packing, also at a member that never finds a neighbor. The catch-up
takes a ninth of the wait, and new rows queue behind it. A crash, or a stop that outlasts the warm-up, still skips all rows that are overdue.

**Tests.** The last three of `tests/core/test_deferred_rows.py`.
