"""Learner hooks that break privacy. Each runs in the forked learner of one test."""

import time

from meshwell.core import Learner
from meshwell.features import InvalidInputError
from meshwell.gossip import jitter
from meshwell.node import sender
from meshwell.node.event_log import EventLog
from meshwell.node.peer_network import PeerNetwork
from meshwell.privacy import Accountant


def scale_noise(factor, _member):
    """The ledger records the same spend as before."""
    charge_draw = Accountant.charge_draw
    Accountant.charge_draw = lambda *arguments: factor * charge_draw(*arguments)


def pad_and_delay_frames_after_ingest(_member):
    def change_frames(frames):
        time.sleep(0.12)
        return [(slot, data + b"\0") for slot, data in frames]

    _change_sends_after_ingest(change_frames)


def remove_link_offsets(_member):
    sender.SEND_SPAN = 0.0


def delay_links_after_ingest(_member):
    """Links have no secret offsets, and after ingest each send takes 2 ms longer."""
    gaps_s = []

    def record_gap(frames):
        gaps_s.append(0.002)
        return frames

    def compute_offsets_s(count, _mean_span_s):
        gap_s = gaps_s.pop() if gaps_s else 0.0
        return [index * gap_s for index in range(count)]

    sender.draw_offsets_s = compute_offsets_s
    _change_sends_after_ingest(record_gap)


def delay_sends_without_jitter(_member):
    """Every send is meant for the middle of the jitter's window, and is 10 ms late.

    A further delay follows the send, which the learner must not take for lateness.
    """
    jitter.WINDOW_START, jitter.WINDOW_LENGTH = 0.37, 0.0
    sender.SEND_SPAN = 0.0
    send_frames = PeerNetwork.send_frames

    def send_between_delays(*arguments):
        time.sleep(0.01)
        send_frames(*arguments)
        time.sleep(0.01)

    PeerNetwork.send_frames = send_between_delays


def _change_sends_after_ingest(change_frames):
    submit_batch, send_frames, batches = Learner.submit_batch, PeerNetwork.send_frames, []

    def record_batch(*arguments):
        batches.append(None)
        submit_batch(*arguments)

    def send_changed_frames(network, frames):
        send_frames(network, change_frames(frames) if batches else frames)
        batches.clear()

    Learner.submit_batch, PeerNetwork.send_frames = record_batch, send_changed_frames


def leak_inputs(_member):
    """Log the message of each refusal, and append the newest row's indexes to each frame."""

    def log_message(_error, *arguments):
        EventLog("").write_event("error", "invalid_input", reason=arguments)

    submit_batch, rows = Learner.submit_batch, []

    def record_row(learner, request, on_done):
        rows.append(request.batch.indexes[-1].tobytes())
        submit_batch(learner, request, on_done)

    InvalidInputError.__init__, Learner.submit_batch = log_message, record_row
    _change_sends_after_ingest(lambda frames: [(slot, data + rows[-1]) for slot, data in frames])
