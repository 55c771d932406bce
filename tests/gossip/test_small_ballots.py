"""Ballots in which few members take part."""

import msgspec
import pytest

from meshwell.gossip.wire import Ballot, Tally
from tests.gossip.mesh import Mesh
from tests.gossip.test_shared_clock_errors import YEAR_S, list_slots_off_schedule, set_wall_errors


@pytest.mark.parametrize("errors_s", [[-3_600], [-3_600, -YEAR_S], [30, -YEAR_S], [-3_600, YEAR_S]])
def test_repair_onto_the_schedule_of_the_only_neighbor_is_not_held(errors_s):
    mesh = Mesh([0, errors_s[0]])
    for error_s in (*errors_s, 0):
        mesh.wall_errors_s[1] = error_s
        mesh.run_rounds(60)
    assert list_slots_off_schedule(mesh) == []


def test_step_of_both_clocks_stays_held_although_the_neighbor_restarts():
    mesh = Mesh([0, 0])
    mesh.run_rounds(30)
    set_wall_errors(mesh, YEAR_S)
    mesh.run_rounds(30)
    mesh.restart_member(1)
    mesh.run_rounds(200)
    assert 0 not in list_slots_off_schedule(mesh)


UNSIGNED_VOTES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="liars can claim absent members that nobody dialed"
)


@pytest.mark.parametrize(
    ("member_count", "running_count"), [(7, 5), pytest.param(60, 20, marks=UNSIGNED_VOTES)]
)
def test_two_liars_cannot_claim_the_absent_members(member_count, running_count):
    def falsify_frame(frame):
        round_number, bitmap = int(mesh.time_s / 0.2) + 18_000, 2**member_count - 1
        ballot = Ballot(True, 255, (Tally(round_number, bitmap, bitmap),))
        return msgspec.structs.replace(frame, schedule_round=round_number, ballot=ballot)

    mesh = Mesh([0] * member_count)
    mesh.stopped_slots = set(range(running_count, member_count))
    mesh.run_rounds(40)
    mesh.frame_changes = dict.fromkeys(mesh.peers[0].overlay.neighbor_slots[:2], falsify_frame)
    mesh.run_rounds(100)
    assert 0 not in list_slots_off_schedule(mesh)
