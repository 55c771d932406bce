# One member could pause all training

An independent tester ran three learners and a mock member on a roster of nine. The mock claimed for 3 s that all nine were reachable.
Every learner then reported `no_quorum` for 6 minutes, and each further claim restarted that timeout.

The bitmap of reachable members is flooded by union, so any member can add to it. [The quorum](minority-pause.md) expected the claimed
members from then on.

A learner now compares the bitmap with its own dials. A member that it fails to reach does not become expected. If the bitmap has two
such members, only the neighbors do. A quorum that rests on unconfirmed members ends a pause, but does not restart its timeout. A
learner that dialed none of the claimed members can still pause, until most of its neighbors [have voted](stopped-members.md) for nine cycles.

This is a sample, and no proof: in a large roster, a liar that knows the rings can claim the absent members that few learners dial.
That was not measured. No format or protocol changed.

The tests are `test_one_member_that_claims_absent_members_causes_no_pause` and `test_unconfirmed_quorum_does_not_restart_the_timeout`.
