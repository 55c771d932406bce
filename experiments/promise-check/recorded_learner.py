"""`meshwell run` with recorders at TLS, its ledger file and its residuals.

Sends and syncs are recorded at the standard library, so the same wrappers fit every release. If the
learner bypasses one, the checker reports releases that were not sent, or not synced.

It also injects the plan's link and disk faults, and the defects that the checker must report.
Each line on standard input forks one learner, because imports would take longer than a crash loop's
interval on a loaded machine. The output is its process id, and later its exit status.
Usage: recorded_learner.py PLAN_PATH MEMBER_INDEX MEMBER_FILE RECORD_DIRECTORY
"""

import errno
import hashlib
import json
import os
import socket
import ssl
import struct
import sys
from pathlib import Path

import ledger_file
import numpy as np
from meshwell.local_model import LocalModel
from record import CANARY_PATTERNS, Record

import meshwell
from meshwell.core import Learner, store
from meshwell.core.producers import ProducerTable
from meshwell.core.spend import SpendLedger
from meshwell.node import run_learner
from meshwell.node.frame_stream import FrameStream
from meshwell.node.peer_network import PeerNetwork
from meshwell.privacy import ResidualMechanism
from meshwell.storage import BatchLog

LENGTH_PREFIX_BYTES, FRAME_HEADER_BYTES, RELEASE_HEADER_BYTES = 4, 140, 18
ECHO_OFFSET = 84
SAMPLE_PERIOD = 64
SO_MAX_PACING_RATE = 47  # from asm-generic/socket.h
SLOW_LINK_WINDOW, SLOW_LINK_BYTES_PER_S = {"start_s": 15, "end_s": 45}, 20_000
HASH_WEIGHTS = np.random.default_rng(0).integers(1, 2**63, 64, np.uint64)


def wrap_function(owner, name, wrapper):
    """Replace `owner.name(...)` by `wrapper(original, ...)`."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def describe_release(frame):
    release = frame[FRAME_HEADER_BYTES:]
    round_number, _, slot_count = struct.unpack_from("<QqH", release)
    return {
        "round": round_number,
        "size": len(release) - RELEASE_HEADER_BYTES - slot_count,
        "digest": hashlib.sha256(release).hexdigest()[:12],
    }


class Recorder:
    def __init__(self, record):
        self._record = record
        self._uncommitted_releases = {}
        self._last_sent_release = b""
        self._unsynced_record = None
        self._has_failed = False

    def install_wrappers(self):
        wrap_function(ssl.SSLObject, "write", self._write_plaintext)
        wrap_function(ssl.SSLObject, "read", self._read_plaintext)
        if hasattr(PeerNetwork, "_send_remainders"):  # Version 0.1.0 has no sending thread.
            wrap_function(PeerNetwork, "_send_remainders", self._send_remainders)
        wrap_function(Learner, "receive_frame", self._receive_frame)
        wrap_function(ResidualMechanism, "add_rows", self._add_rows)
        wrap_function(os, "pwrite", self._write_file)
        wrap_function(os, "fdatasync", self._sync_file)

    def _write_plaintext(self, original, tls, data):
        frame = data[LENGTH_PREFIX_BYTES:]
        if (offset := max(map(frame.find, CANARY_PATTERNS))) >= 0:
            self._record.write_event("canary", offset=offset)
        release = frame[FRAME_HEADER_BYTES:]
        if release and release != self._last_sent_release:
            fields = describe_release(frame)
            self._last_sent_release = self._uncommitted_releases[fields["round"]] = release
            self._record.write_event("send", **fields)
        return original(tls, data)

    def _read_plaintext(self, original, *arguments):
        """TLS authenticates the stream, so a lost, repeated or misdirected byte fails a read."""
        try:
            return original(*arguments)
        except ssl.SSLError as error:
            if error.errno == ssl.SSL_ERROR_SSL and "ALERT" not in str(error.reason):
                self._record.write_event("corruption", reason=error.reason)
            raise

    def _send_remainders(self, original, network, data_by_descriptor):
        self._record.write_event("remainders", count=len(data_by_descriptor))
        original(network, data_by_descriptor)

    def _receive_frame(self, original, learner, slot, frame, now):
        if len(frame) > FRAME_HEADER_BYTES:
            self._record.write_event("receive", sender=slot, **describe_release(frame))
        original(learner, slot, frame, now)

    def _add_rows(self, original, mechanism, consensus, indexes, labels):
        """Sample pairs of adjacent rows by content, so that batch boundaries do not matter."""
        rows = indexes
        if isinstance(indexes, bytes):
            rows = np.frombuffer(indexes, np.uint16).reshape(len(labels), -1)
        hashes = rows.astype(np.uint64) @ HASH_WEIGHTS[: rows.shape[1]]
        pairs = (hashes[:-1] * np.uint64(0x9E3779B97F4A7C15) + hashes[1:]) >> np.uint64(12)
        self._record.write_event("admit", samples=pairs[pairs % SAMPLE_PERIOD == 0].tolist())
        original(mechanism, consensus, indexes, labels)

    def _write_file(self, original, descriptor, data, offset):
        written_bytes = original(descriptor, data, offset)
        if is_ledger(descriptor) and (payload := ledger_file.decode_frame(bytes(data[:4096]))):
            self._unsynced_record = ledger_file.decode_record(payload)
        return written_bytes

    def _sync_file(self, original, descriptor):
        """Record each synced ledger record, with the hash of the releases sent before it."""
        if not is_ledger(descriptor):
            return original(descriptor)
        record, self._unsynced_record = self._unsynced_record, None
        has_failed_before, self._has_failed = self._has_failed, True
        original(descriptor)
        self._has_failed = has_failed_before and record is None
        if record is not None:
            last_round, releases = record["last_release_round"] or 0, self._uncommitted_releases
            rounds = [number for number in list(releases) if number <= last_round]
            digest = hashlib.sha256(b"".join(map(releases.pop, rounds))).hexdigest()
            fields = {"sent_digest": digest, "has_failed_before": has_failed_before}
            self._record.write_event("sync", record=record, rounds=rounds, **fields)
        return None


def is_ledger(descriptor):
    return os.readlink(f"/proc/self/fd/{descriptor}").endswith("/ledger.log")


def inject_faults(plan, index, record):
    def is_active(window):
        return window["start_s"] <= record.get_time_s() < window["end_s"]

    def filter_frame(original, learner, slot, frame, now):
        sides = [window["side"] for window in plan["partitions"] if is_active(window)]
        if not plan["members"][index]["has_echoes"]:  # As if all neighbors withheld the evidence.
            echo = bytes(FRAME_HEADER_BYTES - ECHO_OFFSET)
            frame = frame[:ECHO_OFFSET] + echo + frame[FRAME_HEADER_BYTES:]
        if all((index in side) == (slot in side) for side in sides):
            original(learner, slot, frame, now)

    def fail_sync(original, descriptor):
        for window in filter(is_active, plan["members"][index]["disk_faults"]):
            if window["files"] == "all" or is_ledger(descriptor) == (window["files"] == "ledger"):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        original(descriptor)

    def limit_send_rate(original, stream, *arguments):
        """With the kernel's smallest buffer, the socket refuses frames during SLOW_LINK_WINDOW."""
        rate = SLOW_LINK_BYTES_PER_S if is_active(SLOW_LINK_WINDOW) else -1
        stream.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)
        stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        return original(stream, *arguments)

    if plan["members"][index]["has_slow_links"]:
        name = "read_frames" if hasattr(FrameStream, "read_frames") else "read_input"  # in 0.1.0
        wrap_function(FrameStream, name, limit_send_rate)
    wrap_function(Learner, "receive_frame", filter_frame)
    wrap_function(os, "fdatasync", fail_sync)


def inject_defect(name):
    release_offset = LENGTH_PREFIX_BYTES + FRAME_HEADER_BYTES

    def alter_release(original, tls, data):
        return original(tls, data[:-1] + os.urandom(1) if data[release_offset:] else data)

    def leak_canary(original, tls, data):
        has_release = len(data) > release_offset
        return original(tls, data[:32] + CANARY_PATTERNS[0] + data[44:] if has_release else data)

    def forget_round(original, learner, *arguments):
        original(learner, *arguments)
        learner._round = 0

    defects = {
        "no_batch_log": (BatchLog, "append", lambda *_: None),
        "no_fence": (ProducerTable, "is_fenced", lambda *_: False),
        "no_witness": (store, "read_witness", lambda *_: []),
        "no_sync": (os, "fdatasync", lambda *_: None),
        "no_reservation": (SpendLedger, "is_round_reserved", lambda *_: True),
        "no_cap": (SpendLedger, "set_cap", lambda call, ledger, _, delta: call(ledger, 4, delta)),
        "no_stored_model": (LocalModel, "__init__", lambda call, model, size, _: call(model, size)),
        "bytes_per_link": (ssl.SSLObject, "write", alter_release),
        "canary_in_frame": (ssl.SSLObject, "write", leak_canary),
        "no_remainders": (PeerNetwork, "_send_remainders", lambda *_: None),
        "reused_rounds": (Learner, "__init__", forget_round),
    }
    wrap_function(*defects[name])


def run_recorded_learner(plan_path, index, member_path, record_directory):
    plan, record = json.loads(Path(plan_path).read_text()), Record(Path(record_directory))
    record.write_event("import", path=str(Path(meshwell.__file__).parents[1]))
    defect = plan["members"][int(index)]["defect"]
    if defect == "no_sync":  # Below the recorder, which then sees a successful sync.
        inject_defect(defect)
    inject_faults(plan, int(index), record)
    Recorder(record).install_wrappers()
    if defect not in (None, "no_sync"):
        inject_defect(defect)
    run_learner(Path(member_path))


def serve_forks():
    while sys.stdin.readline():
        if (pid := os.fork()) == 0:
            run_recorded_learner(*sys.argv[1:])
            return
        print(pid, flush=True)
        print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)


if __name__ == "__main__":
    serve_forks()
