# A paused learner reported `joining`

An independent tester killed two of four members. A survivor that had a neighbor and served snapshots reported `joining` throughout
the [pause](minority-pause.md). By the alert rules, `MeshwellLearnerIsolated` would then claim that it hears no neighbor.

`SharedModel.is_outdated` included the pause, so that rows were deferred, and the status later began to read it too. It no longer
includes the pause, which `ReleaseControl` now checks itself. The state is `active`, with the `pause_reason` `no_quorum`.

Cost: that alert no longer fires for a pause alone, and the simulator's liveness check, which allows such a pause, no longer sees it
as a wrong state. The probable cause of seed 9400320, a pause beside a restarted member that trains, is not fixed.

Test: `test_paused_learner_with_a_neighbor_is_active` in `tests/core/test_pauses.py`.
