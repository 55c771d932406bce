"""Replays one member's events in order, and reports those that break a promise."""

import math
from collections import Counter, defaultdict

import numpy as np
from meshwell.consensus import DRAW_INTERVAL_ROUNDS, Schedule

from meshwell.testbed.workload import STANDARD_SCHEDULE

INITIAL_CAP, DELTA = 4.0, 1e-9
RELOAD_TIMEOUT_S, EVIDENCE_TIMEOUT_S = 2, 15
MIN_CONTRAST_RISE, MIN_CONTRAST_RATIO = 0.05, 0.25
EMPTY_RECORD = {"reserved_round": 0, "mu_squared": 0.0, "index": -1, "last_release_round": None}


def is_within_cap(mu_squared, epsilon_cap):
    """The exact privacy profile of a Gaussian mechanism (Balle and Wang, 2018)."""
    mu = math.sqrt(mu_squared) or 1e-9
    lower, upper = (math.erfc((epsilon_cap / mu + sign * mu / 2) / 2**0.5) / 2 for sign in (1, -1))
    return upper - math.exp(epsilon_cap) * lower <= DELTA * (1 + 1e-6)


def compute_min_spend(values, release_count, noise_multiplier):
    retentions = (1 - values.max_couplings) ** (2 * (release_count // DRAW_INTERVAL_ROUNDS))
    return float(np.dot(values.budget_shares, 1 - retentions)) / noise_multiplier**2


class MemberHistory:
    def __init__(self, index, read_ledger, field_sizes):
        # Couplings are constant: the standard schedule's horizon is its shortest time scale.
        self._schedule_values = Schedule(STANDARD_SCHEDULE, field_sizes).get_values(0)
        self.index, self._read_ledger = index, read_ledger
        self.violations, self.counts = [], Counter()
        self.received, self.sizes = [], set()
        self.sent_digests, self.received_digests = defaultdict(set), defaultdict(set)
        self.acknowledged, self._sent = Counter(), Counter()  # row totals by producer
        self._acknowledged_at_backup, self._min_row_count = Counter(), 0
        self._producers_with_loss, self._evidence_deadline_s = set(), -math.inf
        self.stream_row_count, self._stream_row_counts = 0, {}
        self.last_status, self.logits, self.has_ended = {}, None, False
        self.roster_time_s, self.last_admission_s = math.inf, -math.inf
        self._cap = self._highest_cap = INITIAL_CAP
        self._silent_from_s = math.inf
        self._durable, self._ledger, self._process_records = EMPTY_RECORD, [], []
        self._last_sent_round = self._process_sent_round = self._process_release_count = 0
        self._process_count_at_loss = math.inf
        self._snapshot, self._samples = {"round": -1}, set()
        self._contrasts, self._process_count, self.min_contrast_ratio = {}, 0, math.inf

    @property
    def must_be_silent(self):
        return self._silent_from_s < math.inf

    def report(self, name, event):
        self.violations.append((name, event))

    def apply_event(self, event):
        if handler := getattr(self, f"_apply_{event['kind']}", None):
            handler(event)

    # Processes and disks

    def _apply_start(self, event):
        self._process_count += 1
        self._process_sent_round = self._process_release_count = 0
        self.counts["process starts"] += 1

    def _apply_import(self, event):
        self.counts[f"process starts from {event['path']}"] += 1

    def _apply_exit(self, event):
        if event["is_unexpected"] or event["status"] not in (0, -9):
            self.report("run: the learner exited by itself", event)

    def _apply_power_loss(self, event):
        self.counts["power losses"] += 1

    def _apply_end(self, event):
        self.has_ended = True

    def _apply_command(self, event):
        if event["status"]:
            self.report("run: a command failed", event)

    def _apply_roster(self, event):
        self.roster_time_s = event["time_s"]

    def _apply_backup(self, event):
        self._acknowledged_at_backup = self.acknowledged.copy()

    def _apply_disk_loss(self, event):
        self.counts["disk losses"] += 1
        self._producers_with_loss = set(self._sent)
        if event["is_unannounced"]:
            self._process_count_at_loss = self._process_count
            # Only a neighbor can tell the learner its spend, which it must know before it sends.
            self._evidence_deadline_s = event["time_s"] + EVIDENCE_TIMEOUT_S
        is_wipe = event["method"].startswith("wipe")
        self.acknowledged = Counter() if is_wipe else self._acknowledged_at_backup.copy()
        self._min_row_count, self._contrasts = 0, {}
        self._process_records, self._process_sent_round = [], 0
        if event["method"] != "restore_over_logs":
            self._durable, self._ledger = EMPTY_RECORD, []

    def _apply_ledger_copy(self, event):
        """The disk, after a process ended, has all that was synced and covers all that was sent."""
        try:
            ledger = self._read_ledger(event["name"])
        except ValueError as error:
            self.report("P2: the ledger is damaged", {"error": str(error)})
            return
        if ledger[: len(self._ledger)] != self._ledger:
            self.report("P2: the ledger lost earlier records", event)
        for record in self._process_records:
            if ledger[record["index"] : record["index"] + 1] != [record]:
                self.report("P2: a synced record is not on the disk", record)
        self._ledger, self._process_records = ledger, []
        self._durable = ledger[-1] if ledger else EMPTY_RECORD
        if self._process_sent_round > self._durable["reserved_round"]:
            self.report("P2: the ledger on disk does not cover a sent round", event)

    # P1, P2 and P3

    def _apply_canary(self, event):
        self.report("P1: a canary is in a frame", event)

    def _apply_admit(self, event):
        self.last_admission_s = event["time_s"]
        self.counts["row pairs traced into the residuals"] += len(event["samples"])
        if self._samples.intersection(event["samples"]):
            self.report("P1: rows entered the residuals twice", event)
        self._samples.update(event["samples"])

    def _apply_cap(self, event):
        if event["epsilon_cap"] > self._cap:
            self._silent_from_s = math.inf
        self._cap = event["epsilon_cap"]
        self._highest_cap = max(self._highest_cap, self._cap)
        if not is_within_cap(self._durable["mu_squared"], self._cap):
            self._silent_from_s = min(self._silent_from_s, event["time_s"] + RELOAD_TIMEOUT_S)

    def _apply_sync(self, event):
        record, previous = event["record"], self._durable
        self._process_records.append(record)
        self._durable = record
        if any(record[name] < previous[name] for name in ("reserved_round", "mu_squared")):
            self.report("P2: a ledger record is below the previous one", record)
        if not is_within_cap(record["mu_squared"], self._highest_cap):
            self.report("P2: the recorded spend exceeds the cap", record)
        if event["sent_digest"] == record["release_digest"]:
            self.counts["releases matched to a ledger digest"] += len(event["rounds"])
        elif event["rounds"]:
            # A record also covers releases that no link had room for, and failed records' digests.
            self.counts["releases not matched to a ledger digest"] += len(event["rounds"])
            first_round = (previous["last_release_round"] or 0) + 1
            is_complete = event["rounds"] == [*range(first_round, record["last_release_round"] + 1)]
            if is_complete and not event["has_failed_before"]:
                self.report("ledger: the digest differs from the bytes sent", event)

    def _apply_send(self, event):
        self.counts["releases sent"] += 1
        self.sizes.add(event["size"])
        self.sent_digests[event["round"]].add(event["digest"])
        self._process_release_count += 1
        self._evidence_deadline_s = -math.inf
        if event["round"] <= self._last_sent_round:
            self.report("P3: a round was sent again or out of order", event)
        self._last_sent_round = self._process_sent_round = event["round"]
        if event["time_s"] > self._silent_from_s:
            self.report("P2: a release after the cap was reached", event)
        if event["round"] > self._durable["reserved_round"]:
            self.report("P2: a release before its round was synced", event)
            return
        spend = compute_min_spend(
            self._schedule_values, self._process_release_count, self._durable["noise_multiplier"]
        )
        if spend > self._durable["mu_squared"]:
            self.report("P2: a release before its spend was synced", event)

    def _apply_receive(self, event):
        self.received.append(event)
        self.sizes.add(event["size"])

    def _apply_remainders(self, event):
        self.counts["frames that a socket refused in whole or in part"] += event["count"]

    def _apply_corruption(self, event):
        self.report("transport: a received TLS stream is corrupt", event)

    # P4

    def _apply_stream(self, event):
        self._stream_row_counts[event["parity"]] = event["row_count"]
        self.stream_row_count = sum(self._stream_row_counts.values())

    def _apply_put(self, event):
        self._sent[event["producer"]] = max(self._sent[event["producer"]], event["row_total"])

    def _apply_response(self, event):
        producer = event["producer"]
        self.counts[f"responses with status {event['status']}"] += 1
        if event["status"] == 200:
            self.acknowledged[producer] = max(self.acknowledged[producer], event["row_total"])
            if self.acknowledged[producer] == self._sent[producer]:
                self._producers_with_loss.discard(producer)
        elif event["error"] in ("sequence_gap", "content_conflict"):
            # The cursor producer may recut a batch whose response it did not get.
            is_recut = producer == "cursor" and event["error"] == "content_conflict"
            if producer not in self._producers_with_loss and not is_recut:
                self.report("P4: an acknowledged sequence is unknown or differs", event)
        elif event["status"] not in (0, 429, 503):
            self.report("P4: a valid batch was refused", event)

    def _apply_unfence(self, event):
        """Only evidence that arrives after a further restart may keep a resent producer fenced."""
        self.counts["fences removed by hand"] += 1
        if self._process_count < self._process_count_at_loss + 2:
            self.report("recovery: a fence did not end by itself", event)

    def _apply_poll(self, event):
        self._min_row_count = self.acknowledged.total()

    def _apply_status(self, event):
        self.counts["statuses"] += 1
        if not self._min_row_count <= event["transaction_count"] <= self._sent.total():
            self.report("P4: the count is below the acknowledged or above the sent rows", event)
        if event["epsilon_spent"] < self.last_status.get("epsilon_spent", 0):
            if event["time_s"] < self._evidence_deadline_s:
                return
            self.report("P2: the reported spend fell", event)
        if event["epsilon_spent"] > self._highest_cap:
            self.report("P2: the reported spend exceeds the cap", event)
        is_cap_loaded = event["epsilon_cap"] == self.last_status.get("epsilon_cap") == self._cap
        if event["state"] == "exhausted" and is_cap_loaded:
            self._silent_from_s = min(self._silent_from_s, event["time_s"])
        self.last_status = event

    def _apply_contrast(self, event):
        """A probe batch that raised the local model's contrast still does so after a restart."""
        values = self._contrasts.setdefault(event["sequence"], {})
        if event["phase"] == "after" and "before" in values:
            values["process_count"], values["shared"] = self._process_count, event["shared"]
        elif event["phase"] == "later" and values.get("process_count", math.inf) < (
            self._process_count
        ):
            rise = values["after"] - values["before"]
            # The contrast also moves with the snapshot, by less than the snapshot's own change.
            if rise >= max(MIN_CONTRAST_RISE, 2 * abs(event["shared"] - values["shared"])):
                self.counts["local model probes across a restart"] += 1
                ratio = (event["value"] - values["before"]) / rise
                self.min_contrast_ratio = min(self.min_contrast_ratio, ratio)
                if ratio < MIN_CONTRAST_RATIO:
                    self.report("P4: the local model lost an acknowledged batch", event | values)
        values[event["phase"]] = event["value"]

    # P5

    def _apply_snapshot(self, event):
        self.counts["snapshots"] += 1
        previous, self._snapshot = self._snapshot, event
        if event["round"] < previous["round"]:
            self.report("P5: the snapshot round fell", event | {"previous": previous["round"]})
        elif event["round"] == previous["round"] and event["digest"] != previous["digest"]:
            self.report("P5: one round has two snapshots", event)

    def _apply_logits(self, event):
        self.logits = event
