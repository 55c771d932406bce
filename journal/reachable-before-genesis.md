# Founders that waited for genesis were reported as unreachable

**Found by** an independent tester of the operator's tools.

**Symptom.** Three linked founders showed "2 of 3 members are unreachable", and `MeshwellAlliancePartitioned` fired until genesis.

**Cause.** A member announced itself as reachable only with a release, and nobody releases before genesis.

**Fix.** Before genesis, a member that is ready to contribute announces itself too.

**Test.** `test_members_that_wait_for_genesis_count_as_reachable`.
