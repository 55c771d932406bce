# Rows skipped around a warm-up

Independent testers of the core and of upgrades found these on real processes. Tests: `tests/core/test_warm_up.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A start 13 to 15 s after a clean stop skipped 17 s of rows. | The start had to precede the 15 s by the clocks' tolerance, and the stop's time was up to a cycle old. | The warm-up is also measured on the monotonic clock, so the tolerance is needed once, not twice. The stop states its last round. |
| Five quick restarts skipped rows. | The watermarks could lag by only three warm-ups. | They may lag by 256 cycles, as long as an isolated learner's rows wait. |
| A crash in the warm-up skipped 21 s. | The process had erased the stop's times, and reserved rows that it could not yet use. | It logs its own start like a stop, and reserves no row until 2 s before the warm-up ends. |
| The first member to upgrade skipped its due rows until a second followed. | A process that had heard no neighbor skipped rows as they fell due. | They wait for 256 cycles, and then enter as slowly as after an isolation. |

Lengthening the warm-up by the tolerance was the first idea. With a short share delay, it would hold back rows from after the start.

A new property test, with clock readings at both ends of the tolerance, showed that a stop could log a position before one that it
had used. The position no longer goes back.

**What cannot be fixed.** A process crashes in its warm-up, and the next starts over 15 s after the first did. In another run, the first
process finished its warm-up and shared the waiting rows, and an image from the warm-up was then restored. Both starts see the same disk
and clocks. Skipping the rows is safe in both, and they are counted.

**A second restart, or a pause, without a neighbor** skipped all waiting rows. Two later testers found these. A process that has
heard no neighbor has no agreed time to log, but it knows for how long it has used no row, and no other process ran meanwhile. A
clean stop logs that uptime, a pause keeps it, and the next start counts as that much earlier. A crash
logs nothing, because the process of such an image may have heard a neighbor, and shared its rows, in the next round.

**Cost.** Two more permanent ledger records per start. A warm-up does not end while ledger writes fail.

## Two downtimes of one isolation

Two restarts of 8 s each skipped all waiting rows, because only their sum was known from agreed times. But an unseen process
needs its whole warm-up inside one downtime, so only the longest matters.

| Option | Verdict |
| --- | --- |
| Measure each downtime on the own clocks | Unsafe if they stop or go back with an image. |
| Split the agreed sum by the own wall clock | Unsafe. A clock that is 12 s ahead in the middle process turns 1 s and 18 s into 13 s and 6 s. |
| Subtract all but the longest measured downtime from the agreed sum (chosen) | Whatever the own clocks miss adds to the longest. A downtime counts as measured only if the wall and monotonic clocks agree on it. |

After a reboot the clocks do not agree, so those downtimes still add up. The test has a case for each unsafe option.

## Rows that fell due while the ledger failed

They were skipped, and since no record could say so, the next process counted them again. Nothing requires the skip: the
row time can stand at the reservation, as it does in a warm-up. The rows now wait on disk and are shared once a write
succeeds, and after a restart only the new process counts them. After the 12 hours that any row may wait, both still do.
