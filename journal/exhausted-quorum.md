# Exhausted members cost the others their quorum

An independent tester lowered `epsilon_cap` on two of four running members. Another member shared no row in 20 s, and warned that
half of the members had become unreachable.

Only members that release count as reachable, so the [quorum](minority-pause.md) took the exhausted ones for the other side of a
partition. A linked subscriber that releases nothing trains on no side, and `Quorum` now omits it from the expected members.
No format or protocol changed.

That left larger alliances open: when 18 of 24 members were exhausted at once, one of the others still paused. A paused learner now
[dials the missing members](stopped-members.md).

Test: `test_exhausted_members_cause_no_pause` in `tests/core/test_pauses.py`.
