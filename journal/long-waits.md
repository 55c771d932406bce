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
takes a ninth of the wait, and new rows queue behind it.

**Tests.** The last three of `tests/core/test_deferred_rows.py`.

## A crash skipped the whole backlog

A clean stop with a quick start kept hours of waiting rows, and a crash kept none. It seemed impossible to do better, because an image's process may meet a
neighbor and share in its next round. That is true only if it may. A process that has waited long now logs in each renewal what a clean stop would, and waits for
one warm-up after the last such record. The cost is 17 s at the end of a wait of over 6 minutes, or of over 15 s for the first neighbor.

The reservation also had to follow the lagging watermarks instead of the present, because a crash skips all that is reserved.

A test of the upgrade's sequence showed that even a clean restart lost the backlog there. The first downtime, for the installation, was longer than a warm-up, and the ledger
did not say which downtime had been the long one. A downtime that the own two clocks confirm now moves the time from which the others count. After a crash, or a stop of 0.5.0, the round anchor
supplies those clocks, but only in a record with a confirmed clock: a review showed that one start with a slow clock otherwise passed for an hour of downtime, and an image then repeated rows. A reboot in that first downtime still leaves nothing to confirm it.

| Option for a downtime longer than the warm-up | Verdict |
| --- | --- |
| Keep all waiting rows | [Impossible](later-instants.md#why-the-series-does-not-replace-the-deferral) for any learner that shares them within a bounded time of a heal. |
| A hold of a tenth of the wait, renewed before it ends | Unsafe. An image with the earlier hold shares at that one, and an image with the later hold shares again. Only the warm-up can be renewed, because every process has one. |
| The same, renewed only once it has passed | Safe for rows that fell due before the hold began, and the best lead. A process on an older image shares the later ones at once, so each start must skip those, in the middle of its catch-up. That gap would have to enter the receipts, the join and the next stop's record. Not built. |
| A warm-up of the whole shortest delay, 58 s by default | It would cover most reboots, but every start would share nothing for that long. Not measured. |

**Tests.** `test_held_rows.py` in `tests/core` and `tests/simulation`. The checker reports a process that logs the record and does not wait.

## A second quick restart skipped the backlog

A backlog that had survived a crash was skipped, and counted, by another restart about 16 s after that crash, even a clean one (4 of 4 runs on real
processes). `hold_rows` logs a bound for windows that is over 20 s ahead. Until it had passed, the next process logged neither its start nor its stop, so the
crashed process's record expired.

After a quick start, a process now logs both, with that bound if it is still ahead. A stop's time was derived from the bound, which would then have extended the
next warm-up into time that another process can use. It is now the last agreed time. Tests: the last two of `tests/core/test_held_rows.py`.
