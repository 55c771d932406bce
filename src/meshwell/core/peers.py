"""The learner's view of the network: links, their frames, reachability and stored evidence."""

from collections.abc import Collection

import numpy as np

from meshwell.config import Alliance
from meshwell.core.shared_model import SharedModel
from meshwell.core.status import NeighborStatus
from meshwell.gossip import (
    ECHO_CHANGED,
    EVIDENCE_CHANGED,
    NO_EVIDENCE,
    ROLE_CHANGED,
    Instant,
    Link,
    Overlay,
    PeerProtocolError,
    Reachability,
    compute_max_frame_bytes,
    decode_frame,
    decode_release,
    pack_release,
)


class Peers:
    def __init__(self, own_slot: int, shared: SharedModel, evidence: dict[int, bytes]) -> None:
        self.overlay = Overlay(own_slot)
        self.reachability = Reachability(own_slot + 1, own_slot)
        self.evidence = evidence  # each peer's newest, to be echoed after it restarts
        self.member_ids: dict[int, str] = {}
        self.alliance_version = self.tick = 0
        self._own_slot = own_slot
        self._shared = shared
        self.max_frame_bytes = compute_max_frame_bytes(shared.max_payload_bytes)

    def set_roster(
        self, alliance: Alliance, blocked_members: Collection[str], own_noise_multiplier: float
    ) -> None:
        self.member_ids = {member.slot: member.id for member in alliance.members}
        self.alliance_version = alliance.version
        linkable_ids = {
            slot: member_id
            for slot, member_id in self.member_ids.items()
            if member_id not in blocked_members or slot == self._own_slot
        }
        self.overlay.set_roster(alliance.alliance_id, alliance.ring_count, linkable_ids)
        self.reachability.extend_slots(max(self.member_ids) + 1)
        declared_rates, noise_multipliers = np.zeros((2, len(self.reachability.ages)))
        for member in alliance.members:
            declared_rates[member.slot] = member.declared_rate
            noise_multipliers[member.slot] = member.noise_multiplier
        noise_multipliers[self._own_slot] = own_noise_multiplier
        self._shared.set_roster(declared_rates, noise_multipliers, self._own_slot)

    def open_link(self, slot: int) -> bool:
        link = Link(self.tick, self.evidence.get(slot, NO_EVIDENCE), self._shared.max_payload_bytes)
        return self.overlay.open_link(slot, self.tick, link)

    def receive_frame(self, slot: int, data: bytes, now: Instant) -> bytes | None:
        """Record a frame. Return its echo if that differs from the link's previous one."""
        link = self.overlay.links.get(slot)
        if link is None:
            return None
        changes = link.accept_frame(data, self.tick, now.monotonic_s)
        if encoded_release := decode_frame(data).release:
            release = decode_release(encoded_release)
            try:
                self._shared.receive_payload(slot, release.payload, release.schedule_round)
            except ValueError as error:
                raise PeerProtocolError(str(error)) from error
        if changes & ROLE_CHANGED:
            self.overlay.is_settled = False
        if changes & EVIDENCE_CHANGED and link.peer_evidence != NO_EVIDENCE:
            self.evidence[slot] = link.peer_evidence
        return link.peer_echo if changes & ECHO_CHANGED else None

    def get_clock_votes(self) -> list[tuple[float, int | None]]:
        links = map(self.overlay.links.__getitem__, self.overlay.neighbor_slots)
        return [(link.wall_offset_s, link.schedule_round) for link in links]

    def advance_reachability(self, schedule_round: int) -> None:
        for link in map(self.overlay.links.__getitem__, self.overlay.neighbor_slots):
            link.select_release(self.tick, schedule_round, self.reachability.ages)
        self.reachability.advance_round()

    def encode_release(self, round_number: int, schedule_round: int, payload: bytes) -> bytes:
        return pack_release(round_number, schedule_round, self.reachability.ages, payload)

    def list_neighbors(self) -> list[NeighborStatus]:
        return [
            NeighborStatus(
                self.member_ids[slot],
                slot,
                *self._shared.get_neighbor_status(slot),
                link.delay_rounds,
            )
            for slot in self.overlay.neighbor_slots
            if (link := self.overlay.links.get(slot)) and slot in self.member_ids
        ]

    def count_reachable(self) -> int:
        return int(np.count_nonzero(self.reachability.compute_mask()[list(self.member_ids)]))

    def create_frames(
        self, release: bytes, is_contributor: bool, evidence: bytes, wall_s: float
    ) -> list[tuple[int, bytes]]:
        degree, frames = len(self.overlay.neighbor_slots), []
        for slot, link in self.overlay.links.items():
            frame = link.create_frame(release, is_contributor, degree, wall_s, evidence)
            frames.append((slot, frame))
        return frames
