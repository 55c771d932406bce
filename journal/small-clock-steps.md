# A neighbor's small clock step dropped the waiting rows

**Found by** an independent tester of the core.

**Symptom.** Five members split two to three. The other clock on the small side stepped 5 s forward, and the learner with the right
clock dropped all 4,000 rows that waited.

**Cause.** Absent neighbors outvote a step for its own length, and at least 15 s. The step then counts as a jump, which may
show a resumed memory image, so the deferred rows are dropped.

**Fix.** A forward step stays pending for as long as the learner has no quorum. Rows wait then anyway. Keeping the rows across
an accepted jump was rejected, because the image's original may have shared them.

That left two running members with a quorum, and a wrong clock that outlasts the pause. But the two causes do differ. If the learner has
missed time, a neighbor's wall clock and schedule have both advanced. If that clock has stepped, only it has. Such a step of the only
neighbor, between two frames of one link, is now no jump. The proof needs one of the two clocks to be right at every reading, which a
clock that has stepped was not. A first version excused the steps of any number of neighbors, and broke
`test_wrong_clocks_pause_sharing_only_while_they_last`.

**What remains.** A step that occurs while the link is down, or a new link while a step is pending, still counts as a jump. `tests/core/test_open_sharing_bugs.py`
has the expected failure. The first frame's schedule could show the step, but the learner's own votes may have set that schedule, so it was not built.

**Tests.** `test_remaining_neighbor_with_a_fast_clock_drops_no_deferred_row`, `test_wrong_clock_that_outlasts_a_pause_drops_no_waiting_row`,
and the last of `tests/core/test_absent_clocks.py`.
