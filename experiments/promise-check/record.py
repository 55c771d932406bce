"""The raw record: one append-only JSON Lines file per member, shared by its learner and clients.

Each event is one unbuffered write, so it survives SIGKILL, and the file order is the event order.
"""

import json
import os
import time
from pathlib import Path

# These also remove the witness, so that only a neighbor can reveal the loss.
UNANNOUNCED_LOSS_METHODS = ("wipe_with_marker", "roll_back_with_witness")
# Whether a member's process with this index runs the released version.
VERSION_POLICIES = {
    "current": lambda _: False,
    "released": lambda _: True,
    "upgrade": lambda start_index: start_index == 0,
    "alternate": lambda start_index: start_index % 2 == 0,
}
ROUND_INTERVAL_S = 0.2
CANARY_MERCHANT_ID = 987_654_321_987
CANARY_PATTERNS = (str(CANARY_MERCHANT_ID).encode(), CANARY_MERCHANT_ID.to_bytes(8, "little"))
LEDGER_FIELDS = (
    *("epoch", "reserved_round", "mu_squared", "exhausted_mu_squared", "rollback_id"),
    *("last_release_round", "release_digest", "wall_s", "epsilon_cap", "delta", "noise_multiplier"),
)


class Record:
    """Times are seconds since genesis on the monotonic clock, which a clock step does not move."""

    def __init__(self, directory: Path):
        self.directory = directory
        self._origin_s = float((directory / "origin").read_text())
        self._descriptor = os.open(
            directory / "events.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644
        )

    def get_time_s(self):
        return time.monotonic() - self._origin_s

    def write_event(self, kind, **fields):
        event = {"kind": kind, "time_s": round(self.get_time_s(), 2), **fields}
        os.write(self._descriptor, json.dumps(event, separators=(",", ":")).encode() + b"\n")


def read_events(directory):
    return [json.loads(line) for line in (directory / "events.jsonl").read_text().splitlines()]
