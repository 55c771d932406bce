"""Wrappers that a fault run installs in each forked learner. The daemon has no such hooks."""

import hashlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from meshwell.core import Instant, Learner
from meshwell.gossip import decode_frame, decode_release
from meshwell.testbed._search import contains_any
from meshwell.testbed.cluster import ClusterMember
from meshwell.testbed.records import CANARY_PATTERNS, RELEASES, TableWriter


def instrument_learner(record_directory: Path, sync_delay_s: float, member: ClusterMember) -> None:
    _record_received_releases(TableWriter(record_directory / member.id, RELEASES))
    if sync_delay_s:
        for name in ("fsync", "fdatasync"):
            setattr(os, name, _add_delay(getattr(os, name), sync_delay_s))


def _record_received_releases(record: TableWriter) -> None:
    """Frames are recorded after decryption, at the receiver."""
    receive_frame = Learner.receive_frame

    def record_and_receive(learner: Learner, slot: int, frame: bytes, now: Instant) -> None:
        if release := decode_frame(frame).release:
            digest = int.from_bytes(hashlib.sha256(release).digest()[:8])
            has_canary = contains_any(frame, CANARY_PATTERNS)
            record.append(slot, decode_release(release).round, len(release), digest, has_canary)
        receive_frame(learner, slot, frame, now)

    Learner.receive_frame = record_and_receive  # type: ignore[assignment,method-assign]


def _add_delay(sync: Callable[[int], None], delay_s: float) -> Callable[[int], None]:
    def sync_after_delay(descriptor: int) -> None:
        time.sleep(delay_s)
        sync(descriptor)

    return sync_after_delay
