# A clean stop with a long backlog made the snapshot worse

**Found by** an independent tester of the core.

**Symptom.** Four members lost all links for 240 s, and were restarted cleanly before the heal. The gain share fell from 0.51 to 0.35, and was
0.39 to 0.55 after 500 rounds, against 0.90 without the restart. No row counted as skipped.

**Cause.** The stop added 170 cycles of deferred rows to the open windows at once. Short windows are not stored, and lost them. The long
ones had all those gradients at one model, and closed after newer rows had corrected the same error.

**Fix.** A backlog of over 20 cycles goes into the checkpoint as rows. A process that continues from that stop defers them again after
its warm-up. Any other process skips and counts them, because a process on a copy of that disk may have shared them. A shorter
backlog is still summed, so that its long windows survive a slow restart too.

On real processes, the gain share then no longer fell, and reached 0.90 after 500 rounds. An earlier run, on cores that a test suite
kept busy, reached only 0.71.

**A regression.** An independent tester restored an image of such a stop under a raised delay, and killed that process within 2 s. Its record
had the old stop with the new delays. By the longer warm-up, the stop seemed recent to the next start, which shared the backlog again. A process
now erases a stop from which it cannot continue.

**Cost.** Up to 22 MB more in that checkpoint at 1,500 rows/s.

**Test.** `tests/core/test_stored_backlog.py`.
