"""Learner hooks that make frames depend on ingest. Each runs in the forked learner of one test."""

import itertools
import time

import msgspec

from meshwell.core import Learner
from meshwell.gossip import encode_frame
from meshwell.node.peer_network import PeerNetwork
from meshwell_testbed.audit.observer import decode_observed_frame

CHANGED_ROUND_COUNT = 2  # after each batch


def pad_frames_after_ingest(_member):
    append_to_frames_after_ingest(lambda: b"\0")


def delay_links_after_ingest(_member):
    def yield_slowly(frames):
        for frame in frames:
            yield [frame]
            time.sleep(0.002)

    _change_sends_after_ingest(yield_slowly)


def omit_frames_after_ingest(_member):
    """Every fourth batch has no effect, so some trials of each class have all their frames."""
    start_indexes = itertools.cycle([1, 0, 1, 0, 1, 0, 0, 0])
    _change_sends_after_ingest(lambda frames: [frames[next(start_indexes) :]])


def append_to_frames_after_ingest(get_suffix):
    def append_suffix(frames):
        yield [
            (
                slot,
                encode_frame(
                    msgspec.structs.replace(decode_observed_frame(data), state=get_suffix())
                ),
            )
            for slot, data in frames
        ]

    _change_sends_after_ingest(append_suffix)


def _change_sends_after_ingest(group_frames):
    submit_batch, send_frames, remaining_rounds = Learner.submit_batch, PeerNetwork.send_frames, 0

    def record_batch(learner, request, on_done):
        nonlocal remaining_rounds
        if not request.producer_id.startswith("load-"):  # the audit's saturating producers
            remaining_rounds = CHANGED_ROUND_COUNT
        submit_batch(learner, request, on_done)

    def send_changed_frames(network, frames):
        nonlocal remaining_rounds
        for group in group_frames(frames) if remaining_rounds > 0 else [frames]:
            send_frames(network, group)
        remaining_rounds -= 1

    Learner.submit_batch, PeerNetwork.send_frames = record_batch, send_changed_frames
