"""Open defects of the shared model. Each test names the journal file of its attempted fixes."""

import pytest

from tests.learning.test_state_exchange import OWN_WEIGHT, Member


def mark_open(journal_name):
    return pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/{journal_name}.md"
    )


@mark_open("equal-information")
def test_only_holder_of_a_weight_is_not_outvoted():
    member = Member()
    member.run_cycle([(0, 1)] * 6)
    assert member.weight > OWN_WEIGHT / 4
