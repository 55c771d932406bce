import pytest

from tests.gossip.mesh import Mesh


@pytest.mark.parametrize("member_count", [5, 40])
def test_exactly_the_stopped_members_are_listed_until_they_return(member_count):
    def list_failed_slots(slot):
        return set(mesh.peers[slot].overlay.list_failed_slots())

    mesh, stopped_slots = Mesh([0] * member_count), {1, 3}
    mesh.run_rounds(60)
    assert not any(map(list_failed_slots, mesh.peers))
    selections = {slot: set(peer.overlay.selected_slots) for slot, peer in mesh.peers.items()}
    mesh.stopped_slots = set(stopped_slots)
    mesh.run_rounds(60)
    for _ in range(30):
        mesh.run_rounds(1)
        for slot in mesh.peers.keys() - stopped_slots:
            assert selections[slot] & stopped_slots <= list_failed_slots(slot) <= stopped_slots
    mesh.resume_members()
    mesh.run_rounds(100)
    assert not any(map(list_failed_slots, mesh.peers))
