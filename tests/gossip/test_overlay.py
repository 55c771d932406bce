import numpy as np
import pytest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from meshwell.gossip import Frame, Overlay

DIAL_TIMEOUT_TICKS = 15


class OverlayNetwork:
    """Overlays whose links and dials are silently lost between different sides."""

    def __init__(self, member_count, outbound_slots=frozenset()):
        self.outbound_slots = outbound_slots
        self.sides = np.zeros(member_count, int)
        self.overlays = [Overlay(slot) for slot in range(member_count)]
        self.tick, self.lost_dials = 0, []
        member_ids = {slot: f"member-{slot}" for slot in range(member_count)}
        for overlay in self.overlays:
            overlay.set_roster("alliance", 3, member_ids, outbound_slots)

    def run_ticks(self, count):
        for _ in range(count):
            self.tick += 1
            while self.lost_dials and self.lost_dials[0][0] <= self.tick:
                _, slot, other_slot = self.lost_dials.pop(0)
                self.overlays[slot].close_link(other_slot, self.tick)
            for slot in range(len(self.overlays)):
                self._run_tick(slot)

    def _run_tick(self, slot):
        overlay = self.overlays[slot]
        changes = overlay.advance_tick(self.tick)
        for other_slot in changes.close_slots:
            if self.sides[slot] == self.sides[other_slot]:
                self.overlays[other_slot].close_link(slot, self.tick)
        assert self.outbound_slots.isdisjoint(changes.dial_slots)
        for other_slot in changes.dial_slots:
            if self.sides[slot] != self.sides[other_slot]:
                self.lost_dials.append((self.tick + DIAL_TIMEOUT_TICKS, slot, other_slot))
                continue
            overlay.open_link(other_slot, self.tick)
            self.overlays[other_slot].open_link(slot, self.tick)
        for other_slot in overlay.links:
            link = self.overlays[other_slot].links.get(slot)
            if link is not None and self.sides[slot] == self.sides[other_slot]:
                is_selected = other_slot in overlay.selected_slots
                frame = Frame(self.tick, 0, 0, 0, is_contributor=True, is_selected=is_selected)
                self.overlays[other_slot].accept_frame(slot, frame, self.tick, 0)

    def get_edges(self):
        return {(a, b) for a, overlay in enumerate(self.overlays) for b in overlay.neighbor_slots}

    def count_components(self):
        edges = np.array(list(self.get_edges())).T
        graph = coo_array((np.ones(edges.shape[1]), edges), shape=(len(self.sides),) * 2)
        return connected_components(graph, connection="strong")[0]


@pytest.mark.parametrize("member_count", [2, 4, 5, 7, 9, 10, 16, 40, 200])
def test_degree_is_four_to_eight(member_count):
    network = OverlayNetwork(member_count)
    network.run_ticks(40)
    degrees = [len(overlay.neighbor_slots) for overlay in network.overlays]
    assert min(4, member_count - 1) <= min(degrees) <= max(degrees) <= 8
    assert network.count_components() == 1
    assert all(set(o.links) == {*o.neighbor_slots, *o.subscriber_slots} for o in network.overlays)


@pytest.mark.parametrize("island_size", [5, 20, 100])
def test_each_side_of_a_partition_reconnects_and_the_rings_return(island_size):
    network = OverlayNetwork(200)
    network.run_ticks(20)
    original_edges = network.get_edges()
    network.sides[:island_size] = 1
    network.run_ticks(75)
    assert network.count_components() == 2
    network.sides[:] = 0
    network.run_ticks(60)
    assert network.get_edges() == original_edges


@pytest.mark.parametrize("member_count", [3, 9, 70])
def test_skipping_a_settled_selection_changes_nothing(member_count):
    skipping, repeating = OverlayNetwork(member_count), OverlayNetwork(member_count)
    rng, settled_count = np.random.default_rng(member_count), 0
    for tick in range(900):
        if tick % 150 == 50:
            skipping.sides = repeating.sides = rng.random(member_count) < rng.choice([0.05, 0.5])
        elif tick % 150 == 80:
            skipping.sides[:] = 0
        for overlay in repeating.overlays:
            overlay.is_settled = False
        settled_count += sum(overlay.is_settled for overlay in skipping.overlays)
        skipping.run_ticks(1)
        repeating.run_ticks(1)
        for first, second in zip(skipping.overlays, repeating.overlays, strict=True):
            assert first.neighbor_slots == second.neighbor_slots
            assert first.subscriber_slots == second.subscriber_slots
            assert list(first.links) == list(second.links)
    assert settled_count > 300 * member_count


def test_timeouts_lower_the_dial_rate_without_starving_any_member():
    """With 48 dials in flight per learner, handshakes on a shared host all time out, forever."""
    overlay = Overlay(0)
    overlay.set_roster("alliance", 3, {slot: f"member-{slot}" for slot in range(100)})
    dial_slots_by_tick = [[] for _ in range(DIAL_TIMEOUT_TICKS)]
    for tick in range(3_000):
        for slot in dial_slots_by_tick[-DIAL_TIMEOUT_TICKS]:
            overlay.close_link(slot, tick)
        dial_slots_by_tick.append(overlay.advance_tick(tick).dial_slots)
    late_dial_slots = [slot for slots in dial_slots_by_tick[-2_700:] for slot in slots]
    assert len(late_dial_slots) <= 4 * 2_700 / DIAL_TIMEOUT_TICKS
    assert set(late_dial_slots) == set(range(1, 100))


def test_the_rings_return_after_every_member_was_isolated():
    network = OverlayNetwork(60)
    network.run_ticks(20)
    original_edges = network.get_edges()
    network.sides[:] = range(60)
    network.run_ticks(300)
    network.sides[:] = 0
    network.run_ticks(100)
    assert network.get_edges() == original_edges


class SingleOverlay:
    """One overlay. Its dials succeed after the slot's delay, or fail at once if it is absent."""

    def __init__(self, own_slot):
        self.overlay = Overlay(own_slot)
        self.overlay.set_roster("alliance", 3, {slot: f"member-{slot}" for slot in range(200)})
        self.absent_slots, self.delay_ticks = set(), {}
        self._tick, self._completion_ticks = 0, {}

    def run_ticks(self, count):
        """Return the slots that were dialed."""
        overlay, dial_slots = self.overlay, []
        for tick in range(self._tick + 1, self._tick + count + 1):
            for slot in self.absent_slots & set(overlay.links):
                overlay.close_link(slot, tick)
            for slot in overlay.advance_tick(tick).dial_slots:
                dial_slots.append(slot)
                if slot in self.absent_slots:
                    overlay.close_link(slot, tick)
                else:
                    self._completion_ticks[slot] = tick + self.delay_ticks.get(slot, 0)
            for slot, completion_tick in self._completion_ticks.items():
                if completion_tick == tick:
                    overlay.open_link(slot, tick)
            for slot in overlay.links:
                overlay.accept_frame(slot, Frame(tick, 0, 0, 0, is_contributor=True), tick, 0)
        self._tick += count
        return dial_slots


@pytest.mark.parametrize("own_slot", range(5))
@pytest.mark.parametrize("history", ["refused_dials", "closed_subscriber_links"])
def test_old_failures_do_not_change_the_dials_that_replace_a_neighbor(own_slot, history):
    control, subject = SingleOverlay(own_slot), SingleOverlay(own_slot)
    other_slots = set(range(200)) - {own_slot}
    if history == "refused_dials":
        subject.absent_slots = other_slots
        subject.run_ticks(10)
        subject.absent_slots = set()
    else:
        subject.run_ticks(10)
        for slot in other_slots - set(subject.overlay.links):
            subject.overlay.open_link(slot, 10)
            subject.overlay.close_link(slot, 10)
    for member in (control, subject):
        member.run_ticks(100)
        member.absent_slots = {member.overlay.neighbor_slots[0]}
    assert subject.run_ticks(20) == control.run_ticks(20)


@pytest.mark.parametrize("fast_count", [1, 2, 3])
def test_dials_that_complete_in_different_ticks_cause_no_further_dials(fast_count):
    neighbor_slots = SingleOverlay(0).run_ticks(10)
    member = SingleOverlay(0)
    member.delay_ticks = dict.fromkeys(neighbor_slots[fast_count:], 3)
    assert member.run_ticks(20) == neighbor_slots


def test_an_absent_neighbor_is_redialed_once_per_interval():
    member = SingleOverlay(0)
    member.absent_slots = {member.run_ticks(10)[0]}
    member.run_ticks(10)
    assert member.run_ticks(100) == [*member.absent_slots] * 20


def test_a_learner_with_enough_neighbors_has_one_dial_in_flight_across_a_partition():
    network = OverlayNetwork(100)
    network.run_ticks(20)
    network.sides[:20] = 1
    network.run_ticks(75)
    assert sorted(slot for _, slot, _ in network.lost_dials if slot < 20) == list(range(20))


@pytest.mark.parametrize("member_count", [7, 16, 200])
def test_muted_member_is_replaced_and_stays_a_subscriber(member_count):
    network = OverlayNetwork(member_count)
    network.run_ticks(40)
    original_edges, overlay = network.get_edges(), network.overlays[0]
    muted_slot = min(overlay.selected_slots & {a for a, b in original_edges if b == 0})
    overlay.set_muted_slots([muted_slot])
    network.run_ticks(40)
    assert muted_slot not in overlay.neighbor_slots
    assert muted_slot in overlay.subscriber_slots
    assert len(overlay.neighbor_slots) >= 4
    overlay.set_muted_slots([])
    network.run_ticks(40)
    assert network.get_edges() == original_edges
