"""The learner's view of the network: links, their frames, reachability and stored evidence."""

from array import array
from collections.abc import Collection

import numpy as np

from meshwell.config import Alliance
from meshwell.core.status import NeighborStatus
from meshwell.gossip import (
    ECHO_CHANGED,
    EVIDENCE_CHANGED,
    MAX_DEGREE,
    MIN_DEGREE,
    NO_EVIDENCE,
    ROLE_CHANGED,
    Instant,
    Link,
    Overlay,
    Reachability,
)
from meshwell.learning import (
    MemberScale,
    Mixer,
    NeighborRelease,
    compute_member_scale,
    compute_tolerances,
)

# A member with fewer links sends more of its noise over each. Rings repeat neighbors only in a
# small roster, so in a large one a claim of a low degree does not widen the limits.
MAX_UNEVEN_ROSTER_SIZE = 128


class Peers:
    def __init__(self, own_slot: int, payload_bytes: int, evidence: dict[int, bytes]) -> None:
        self.overlay = Overlay(own_slot)
        self.reachability = Reachability(own_slot + 1, own_slot)
        self.evidence = evidence  # each peer's newest, to be echoed after it restarts
        self.member_ids: dict[int, str] = {}
        self.alliance_version = self.tick = 0
        self._own_slot = own_slot
        self._payload_bytes = payload_bytes
        self._public_values = np.zeros((2, 0))  # declared rate and noise multiplier, by slot
        self._tolerances = array("d")  # by slot
        self._uneven_degree = 0  # a neighbor with a lower degree gets wider limits
        self._scale_cache: tuple[bytearray, MemberScale] | None = None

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
        self._public_values = np.zeros((2, len(self.reachability.compute_mask())))
        for member in alliance.members:
            self._public_values[:, member.slot] = member.declared_rate, member.noise_multiplier
        self._public_values[1, self._own_slot] = own_noise_multiplier
        self._scale_cache = None
        slots = list(self.member_ids)
        is_uneven = len(slots) <= MAX_UNEVEN_ROSTER_SIZE
        self._uneven_degree = 2 * alliance.ring_count if is_uneven else 0
        tolerances = np.ones(self._public_values.shape[1])
        rates, noise_multipliers = self._public_values[:, slots]
        tolerances[slots] = compute_tolerances(
            rates, noise_multipliers, slots.index(self._own_slot)
        )
        self._tolerances = array("d", tolerances.tobytes())

    def open_link(self, slot: int) -> bool:
        link = Link(self.tick, self.evidence.get(slot, NO_EVIDENCE), self._payload_bytes)
        return self.overlay.open_link(slot, self.tick, link)

    def receive_frame(self, slot: int, data: bytes, now: Instant) -> bytes | None:
        """Record a frame. Return its echo if that differs from the link's previous one."""
        link = self.overlay.links.get(slot)
        if link is None or not (changes := link.accept_frame(data, self.tick, now.monotonic_s)):
            return None
        if changes & ROLE_CHANGED:
            self.overlay.is_settled = False
        if changes & EVIDENCE_CHANGED and link.peer_evidence != NO_EVIDENCE:
            self.evidence[slot] = link.peer_evidence
        return link.peer_echo if changes & ECHO_CHANGED else None

    def get_clock_votes(self) -> list[tuple[float, int | None]]:
        links = map(self.overlay.links.__getitem__, self.overlay.neighbor_slots)
        return [(link.wall_offset_s, link.schedule_round) for link in links]

    def collect_releases(self, schedule_round: int) -> list[NeighborRelease]:
        """Return the neighbors' usable releases, and advance reachability by their ages."""
        overlay, ages, releases = self.overlay, self.reachability.ages, []
        own_degree = len(overlay.neighbor_slots)
        for slot in overlay.neighbor_slots:
            link = overlay.links[slot]
            if (payload := link.select_release(self.tick, schedule_round, ages)) is None:
                continue
            degree, tolerance = link.degree, self._tolerances[slot]
            if degree < self._uneven_degree:
                tolerance *= self._uneven_degree / max(degree, MIN_DEGREE)
            degree = own_degree if degree <= own_degree else min(degree, MAX_DEGREE)
            releases.append(NeighborRelease(slot, payload, degree, link.delay_rounds, tolerance))
        self.reachability.advance_round()
        return releases

    def list_neighbors(self, mixed: list[NeighborRelease], mixer: Mixer) -> list[NeighborStatus]:
        mixed_slots = {release.slot for release in mixed}
        return [
            NeighborStatus(
                self.member_ids[slot],
                slot,
                slot in mixed_slots,
                *mixer.limiter.get_status(slot),
                link.delay_rounds,
            )
            for slot in self.overlay.neighbor_slots
            if (link := self.overlay.links.get(slot)) and slot in self.member_ids
        ]

    def count_reachable(self) -> int:
        return int(np.count_nonzero(self._public_values[1, self.reachability.compute_mask()]))

    def get_member_scale(self) -> MemberScale:
        key = self.reachability.encode_mask()
        if self._scale_cache is None or self._scale_cache[0] != key:
            mask = self.reachability.compute_mask()
            mask &= self._public_values[1] > 0  # the slot of a former member has no values
            rates, noise_multipliers = self._public_values[:, mask]
            own_index = int(np.count_nonzero(mask[: self._own_slot]))
            scale = compute_member_scale(rates, noise_multipliers, own_index, len(self.member_ids))
            self._scale_cache = key, scale
        return self._scale_cache[1]

    def create_frames(
        self, release: bytes, is_contributor: bool, evidence: bytes, wall_s: float
    ) -> list[tuple[int, bytes]]:
        degree, frames = len(self.overlay.neighbor_slots), []
        for slot, link in self.overlay.links.items():
            frame = link.create_frame(release, is_contributor, degree, wall_s, evidence)
            frames.append((slot, frame))
        return frames
