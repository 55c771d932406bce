"""`Peers` with a recording model, in continuous time, on links with delay."""

import heapq
import random
from types import SimpleNamespace

from meshwell.core.peers import Peers
from meshwell.gossip import (
    Instant,
    PeerProtocolError,
    Release,
    decode_frame,
    encode_frame,
    encode_release,
)
from meshwell.learning.link_mutes import LinkMutes
from meshwell_testbed.member_keys import derive_certificates, derive_private_key

ROUND_INTERVAL_S = 0.2
GENESIS_TIME_S = 1.8e9


class RecordingModel:
    max_payload_bytes = max_state_bytes = 100
    is_paused = False

    def __init__(self):
        self.needs_state, self.state = False, b"state"
        self.payloads, self.states, self.answered_slots = [], [], set()
        self.averager = SimpleNamespace(mutes=LinkMutes())

    def set_roster(self, *_):
        pass

    def set_latency(self, *_):
        pass

    def update_quorum(self, *_):
        return 0

    def receive_payload(self, slot, payload, schedule_round):
        self.payloads.append((slot, payload, schedule_round))

    def encode_state(self):
        return self.state

    def receive_state(self, slot, data, *_):
        self.states.append((slot, data))


class Mesh:
    def __init__(self, wall_errors_s, seed=0, slots=None, get_delay_s=lambda *_: 0.001):
        slots = slots or range(len(wall_errors_s))
        alliance = SimpleNamespace(
            alliance_id=f"alliance-{seed}",
            version=1,
            ring_count=3,
            genesis_time_s=GENESIS_TIME_S,
            schedule=SimpleNamespace(round_interval_s=ROUND_INTERVAL_S),
            members=[
                SimpleNamespace(
                    slot=slot,
                    id=f"member-{slot}",
                    address="a",
                    declared_rate=1,
                    noise_multiplier=1,
                    certificates=derive_certificates(str(slot)),
                )
                for slot in slots
            ],
        )
        self.time_s, self.wall_errors_s = 0.0, dict(zip(slots, wall_errors_s, strict=True))
        self.frame_changes = {}  # by sender, a function from a frame to the frame that is sent
        self.stopped_slots, self.frame_sizes = set(), set()
        self.separated_slots = set()  # one side of a partition
        self._alliance = alliance
        self.models = {slot: RecordingModel() for slot in slots}
        self.peers = {slot: self._create_peers(slot) for slot in slots}
        self._rng, self._get_delay_s = random.Random(seed), get_delay_s
        self._deadlines = [(0.0, slot) for slot in slots]
        self._inboxes = {slot: [] for slot in slots}  # of arrival time, sender, link and frame

    def _create_peers(self, slot):
        peers = Peers(slot, self.models[slot], self._alliance, self.read_clock(slot))
        peers.set_roster(self._alliance, (), 1.0)
        peers.set_keys(self._alliance, derive_private_key(str(slot)))
        return peers

    def restart_member(self, slot):
        self.peers[slot] = self._create_peers(slot)
        for peers in self.peers.values():
            if slot in peers.overlay.links:
                peers.overlay.close_link(slot, peers.tick)

    def resume_members(self):
        for slot in self.stopped_slots - {slot for _, slot in self._deadlines}:
            heapq.heappush(self._deadlines, (self.time_s, slot))
        self.stopped_slots = set()

    def read_clock(self, slot):
        return Instant(self.time_s, GENESIS_TIME_S + self.time_s + self.wall_errors_s[slot])

    def get_schedule_error_rounds(self, slot):
        clock = self.peers[slot].clock
        return clock.schedule_round + 1 - clock.next_start_s / ROUND_INTERVAL_S

    def run_rounds(self, round_count):
        end_s = self.time_s + round_count * ROUND_INTERVAL_S
        while self._deadlines[0][0] < end_s:
            deadline_s, slot = heapq.heappop(self._deadlines)
            self.time_s = max(self.time_s, deadline_s)
            if slot not in self.stopped_slots:
                self._run_round(slot)
        self.time_s = end_s

    def _run_round(self, slot):
        peers, now, inbox = self.peers[slot], self.read_clock(slot), self._inboxes[slot]
        for arrival_s, sender, link, data in inbox:
            if arrival_s <= self.time_s and link is peers.overlay.links.get(sender):
                try:
                    peers.receive_frame(sender, data, now)
                except PeerProtocolError:
                    if sender not in self.frame_changes:
                        raise
                    peers.overlay.close_link(sender, peers.tick)
                    self.peers[sender].overlay.close_link(slot, self.peers[sender].tick)
        inbox[:] = [item for item in inbox if item[0] > self.time_s]
        changes = peers.start_round(now, is_joining=peers.tick < 15)
        peers.clock.votes.round_number = round(self.time_s / ROUND_INTERVAL_S)
        release = Release(peers.tick, peers.clock.schedule_round, peers.tick.to_bytes(4))
        for receiver, data in peers.create_frames(encode_release(release), True):
            if slot in self.frame_changes:
                data = encode_frame(self.frame_changes[slot](decode_frame(data)))
            self.frame_sizes.add(len(data))
            arrival_s = self.time_s + self._get_delay_s(slot, receiver)
            link = self.peers[receiver].overlay.links.get(slot)
            self._inboxes[receiver].append((arrival_s, slot, link, data))
        for other in map(self.peers.get, changes.close_slots):
            other.overlay.close_link(slot, other.tick)
        for other_slot in changes.dial_slots:
            is_reachable = other_slot not in self.stopped_slots and (
                (slot in self.separated_slots) == (other_slot in self.separated_slots)
            )
            if is_reachable and self.peers[other_slot].open_link(slot):
                peers.open_link(other_slot)
            else:
                peers.overlay.close_link(other_slot, peers.tick)
        heapq.heappush(self._deadlines, (peers.clock.compute_deadline_s(self._rng.random()), slot))
