# Exhausted members cost the others their quorum

An independent tester lowered `epsilon_cap` on two of four running members. Another member shared no row in 20 s, and warned that
half of the members had become unreachable.

Only members that release count as reachable, so the [quorum](minority-pause.md) took the exhausted ones for the other side of a
partition. A linked subscriber that releases nothing trains on no side, and `Quorum` now omits it from the expected members.
No format or protocol changed.

**Still open in larger alliances.** A learner knows only the state of its own links. When 18 of 24 members are exhausted at once, the
first of the others still pauses. A full fix would flood the listeners too, which changes the peer protocol, and was not attempted.

Test: `test_exhausted_members_cause_no_pause` in `tests/core/test_pauses.py`. Its case with 24 members is an expected failure.
