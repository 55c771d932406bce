# A neighbor's small clock step dropped the waiting rows

**Found by** an independent tester of the core.

**Symptom.** Five members split two to three. The other clock on the small side stepped 5 s forward, and the learner with the right
clock dropped all 4,000 rows that waited.

**Cause.** Absent neighbors outvote a step for its own length, and at least 15 s. The step then counts as a jump, which may
show a resumed memory image, so the deferred rows are dropped.

**Fix.** A forward step stays pending for as long as the learner has no quorum. Rows wait then anyway. Keeping the rows across
an accepted jump was rejected, because the image's original may have shared them.

**What remains.** If the partition and the wrong clock both outlast the pause, the step is accepted and the waiting rows are skipped.

**Test.** `test_remaining_neighbor_with_a_fast_clock_drops_no_deferred_row`.
