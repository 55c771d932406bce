# Rows that waited for over 6 minutes were lost to the shared model

| Found by | How it showed |
| --- | --- |
| An independent tester of upgrades | The first member to upgrade from 0.3.0 has no neighbor. After 6 minutes it skipped its due rows. |
| An independent tester of the core | After 6 minutes of isolation, rows counted as shared although no release had them, and a crash lost them without a count. |

**Cause.** Deferred rows are in memory, so they were limited to 256 cycles. The overflow was skipped or, in isolation, summed at a frozen
model. A new process held its watermarks back instead, but had the same limit.

**Fix.** When the deferred cycles are full, the watermarks stand still, as they do in the warm-up, and the rows stay in their segment
files. Rows may wait for half the drift horizon, which is 12 hours by default. Then the oldest rows are skipped
and counted. No overflow is summed while the cause lasts. The watermarks depend on no row, so the proof is unchanged.

A process that had heard no neighbor also omitted the tolerance when it judged whether its start was quick. With a share delay of 4 s or
less, it therefore skipped the rows behind lagging watermarks.

**A first limit was too long.** It allowed a lag of a whole horizon, so the model relearned outdated rows before it saw new ones. Four
simulated members were all isolated for 11 minutes, with a horizon of 10. Their gain shares on two seeds:

| Rounds after the heal | Before the fix | A whole horizon | The deferred cycles only |
| --- | --- | --- | --- |
| 250 | 0.62, 0.66 | 0.48, 0.34 | 0.63, 0.65 |
| 500 | 0.80, 0.76 | 0.79, 0.72 | 0.77, 0.73 |

The product allows 45 s beyond the deferred cycles, because a pause lasts slightly longer than they do. On a later build, that gave 0.84 and
0.81 after 500 rounds. The default horizon's catch-up of hours was not measured.

**Cost.** By default up to 12 hours of rows on disk, at 17 bytes plus 2 per field before packing, also at a member that never finds a neighbor. The catch-up
takes a ninth of the wait, and new rows queue behind it. A crash, or a stop that outlasts the warm-up, still skips all rows that are overdue.

**Tests.** The last three of `tests/core/test_deferred_rows.py`.
