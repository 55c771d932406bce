"""The ages of members, merged by links, against a plain twin."""

from hypothesis import given
from hypothesis import strategies as st

from meshwell.gossip import Frame, Link, Reachability, Release, encode_frame, encode_release
from meshwell.gossip.reachability import MAX_REACHABLE_AGE, UNKNOWN_AGE


def advance_round(reachability, neighbor_ages):
    for ages in neighbor_ages:
        link, release = Link(0, b"", 0), encode_release(Release(1, 1, ages, b""))
        link.accept_frame(encode_frame(Frame(True, True, 6, 1, 0, 0, b"", b"", release)), 0, 0)
        link.select_release(1, 2, reachability.ages)
    reachability.advance_round()


def advance_ages_plainly(ages, neighbor_ages, own_slot):
    """A neighbor may send more or fewer slots."""
    minimums = [
        min([age, *(other[slot] for other in neighbor_ages if slot < len(other))])
        for slot, age in enumerate(ages)
    ]
    return [
        0 if slot == own_slot else min(age + 1, UNKNOWN_AGE) for slot, age in enumerate(minimums)
    ]


@given(st.integers(1, 70), st.lists(st.lists(st.binary(max_size=80), max_size=8), max_size=5))
def test_native_merge_matches_its_twin(slot_count, rounds):
    own_slot = slot_count // 2
    reachability, expected = Reachability(slot_count, own_slot), [UNKNOWN_AGE] * slot_count
    for neighbor_ages in rounds:
        advance_round(reachability, neighbor_ages)
        expected = advance_ages_plainly(expected, neighbor_ages, own_slot)
        assert list(reachability.ages) == expected


def test_silent_member_becomes_unreachable_and_its_age_does_not_wrap():
    reachability = Reachability(2, own_slot=0)
    advance_round(reachability, [bytes([5, 0])])
    for age in range(1, 600):
        assert reachability.compute_mask().tolist() == [True, age <= MAX_REACHABLE_AGE]
        reachability.advance_round()
