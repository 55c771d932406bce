"""Verifies a ledger from its first record, and recomputes the spend from its contents."""

import hashlib
import math
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from meshwell.config.description import format_time
from meshwell.core import LedgerRecord, decode_ledger_record
from meshwell.core.start_marker import is_marker_ahead
from meshwell.errors import MeshwellError
from meshwell.features import RowKind
from meshwell.operations.backup import find_backup_directory, verify_backup
from meshwell.operations.data_checks import salvage_start_marker
from meshwell.paths import is_present
from meshwell.privacy import ALL_PRODUCERS, compute_epsilon, compute_mu_limit
from meshwell.privacy.later_instants import GROWTH, MAX_LATENESS_S, MAX_REPORT_LATENESS_S
from meshwell.privacy.ledger_record import is_renewal
from meshwell.privacy.report_spread import compute_max_spread_s
from meshwell.storage import LEDGER_FORMAT, LocalFileSystem, read_ledger
from meshwell.storage.ledger import get_ledger_record
from meshwell.storage.ledger_merge import (
    append_entry,
    get_embedded_entry,
    get_entry_index,
    has_predecessor,
    split_linked_runs,
    unwrap_record,
)

RELATIVE_TOLERANCE = 1e-8  # Covers the margin that a reservation adds for rounding.
MAX_LISTED_VIOLATION_COUNT = 20
ANCHOR_PATTERN = re.compile(
    r"([1-9][0-9]{0,18}):[0-9a-f]{32}(?:(:[0-9a-f]{8})(?::([0-9]{1,19}))?)?"
)


class AuditError(MeshwellError):
    """There is no ledger to audit, or the anchor is malformed."""


class LedgerEvent(msgspec.Struct, frozen=True):
    record_index: int
    time_s: int  # The learner's wall clock.
    description: str


class AuditResult(msgspec.Struct, kw_only=True):
    record_count: int = 0  # of permanent records
    # "count:digest" of all records, then ":id:time" of the last restore, if any. A later audit
    # can verify that these records are still there.
    anchor: str = ""
    anchor_note: str = ""  # Why an earlier anchor could not be checked.
    first_time_s: int = 0
    last_time_s: int = 0
    epsilon_spent: float = 0.0
    # The limit that follows from the smallest noise multiplier alone, without recorded spends.
    epsilon_bound: float = 0.0
    epsilon_cap: float = 0.0
    delta: float = 0.0
    is_exhausted: bool = False
    last_release_round: int | None = None
    events: list[LedgerEvent] = msgspec.field(default_factory=list)
    violation_count: int = 0
    violations: list[str] = msgspec.field(default_factory=list)

    def add_violation(self, description: str) -> None:
        self.violation_count += 1
        if self.violation_count <= MAX_LISTED_VIOLATION_COUNT:
            self.violations.append(description)


class _AnchorCheck:
    """Tells records that a declared restore lost from records that were removed or changed."""

    def __init__(self, text: str) -> None:
        match = ANCHOR_PATTERN.fullmatch(text.strip().strip("\"'").lower())
        if match is None:
            raise AuditError(f"anchor {text[:80]!r}: expected COUNT:DIGEST, as in an audit report")
        self._anchor, self._record_count, self._restore_id = match[0], int(match[1]), match[2] or ""
        self._min_restore_time_s = int(match[3] or 0)
        self._is_verified = self._is_contradicted = False
        self._rollback_id = 0
        self._restore_time_s: int | None = None

    def add_anchor(self, anchor: str) -> None:
        self._is_verified |= anchor.startswith(self._anchor)  # Older anchors have fewer parts.

    def add_record(self, index: int, record: LedgerRecord) -> None:
        """Find a restore that was declared after the anchor was issued."""
        if _format_restore_id(record) == self._restore_id:
            self._restore_time_s = None
            self._is_contradicted |= index + 1 >= self._record_count
        elif (
            record.rollback_id != self._rollback_id
            and index > 0  # Before version 4, only this showed that a start had found the loss.
            and not record.is_loss_undeclared
            and record.wall_s >= self._min_restore_time_s
        ):
            self._restore_time_s = record.wall_s
        self._rollback_id = record.rollback_id

    def add_verdict(self, result: AuditResult) -> None:
        if self._is_verified:
            return
        if not self._is_contradicted and self._restore_time_s is not None:
            result.anchor_note = (
                f"Anchor {self._anchor} cannot be checked: its newest records were lost before "
                f"the restore declared on {format_time(self._restore_time_s)}. Check an anchor "
                "from before that backup, and file the new one."
            )
        else:
            result.add_violation(f"the records of anchor {self._anchor} were removed or changed")


def _format_restore_id(record: LedgerRecord) -> str:
    return f":{record.rollback_id % 2**32:08x}" if record.rollback_id else ""


class _ChainAudit:
    """Checks a ledger, and each ledger whose entries a restore has embedded in it."""

    def __init__(self, anchor_check: _AnchorCheck | None) -> None:
        self.result, self.max_mu = AuditResult(), 0.0
        self._anchor_check = anchor_check
        self._checked_entries: set[bytes] = set()

    def check_chain(self, chain: Sequence[bytes]) -> tuple[dict[int, LedgerRecord], str]:
        """Return the records that are not embedded, by index, and the chain's anchor."""
        digest, anchor, suffix = hashlib.sha256(), "", ""
        history, indexes, embedded_entries = [LedgerRecord()], [], list[bytes]()
        for index, entry in enumerate(chain):
            data = get_ledger_record(entry)
            digest.update(len(data).to_bytes(4) + data)
            is_new = entry not in self._checked_entries
            self._checked_entries.add(entry)
            if (embedded_entry := get_embedded_entry(data)) is not None:
                embedded_entries += [embedded_entry] * is_new
                continue
            for run in split_linked_runs(embedded_entries):
                self._check_embedded_run(chain, run)
            embedded_entries.clear()
            previous, record = history[-1], decode_ledger_record(data)
            history.append(record)
            indexes.append(index)
            if is_new:
                self._add_events(index, history)
                for description in _find_violations(previous, record, self.max_mu):
                    self.result.add_violation(f"record {index}: {description}")
            if record.rollback_id != previous.rollback_id:
                suffix = f"{_format_restore_id(record)}:{max(0, record.wall_s)}"
            anchor = f"{index + 1}:{digest.hexdigest()[:32]}{suffix}"
            if self._anchor_check:
                self._anchor_check.add_anchor(anchor)
        return dict(zip(indexes, history[1:], strict=True)), anchor

    def _check_embedded_run(self, chain: Sequence[bytes], run: list[bytes]) -> None:
        first_index = get_entry_index(run[0])
        if has_predecessor(chain, run[0]):
            self.check_chain([*chain[:first_index], *run])
            return
        history: list[LedgerRecord] = []
        for index, entry in enumerate(run, first_index):
            record = decode_ledger_record(unwrap_record(get_ledger_record(entry)))
            if not history:
                description = "Records before this time were damaged, and a restore skipped them."
                self.result.events.append(LedgerEvent(index, record.wall_s, description))
                history.append(LedgerRecord(rollback_id=record.rollback_id))
            history.append(record)
            self._add_events(index, history)

    def _add_events(self, index: int, history: Sequence[LedgerRecord]) -> None:
        record = history[-1]
        if record.noise_multiplier:
            self.max_mu = max(self.max_mu, 1 / record.noise_multiplier)
        for description in _find_events(history):
            self.result.events.append(LedgerEvent(index, record.wall_s, description))


def audit_ledger(
    directory: Path, expected_anchor: str | None = None, marker_path: Path | None = None
) -> AuditResult:
    """Read-only, and safe beside a running learner.

    A data directory is compared with the start marker in `marker_path`. If `directory` is in a
    backup, the whole backup is verified.
    """
    if not is_present(directory / LEDGER_FORMAT.file_name):
        raise AuditError(
            f"{directory} contains no {LEDGER_FORMAT.file_name}; expected the data directory of a "
            "learner that has run, or the `logs` directory of a backup"
        )
    anchor_check = None if expected_anchor is None else _AnchorCheck(expected_anchor)
    markers = salvage_start_marker(marker_path) if marker_path else []  # It follows the ledger.
    audit, chain, renewals = _ChainAudit(anchor_check), list[bytes](), list[bytes]()
    result = audit.result
    try:
        for data in read_ledger(LocalFileSystem(), directory, renewals):
            decode_ledger_record(unwrap_record(data))
            append_entry(chain, data)
        renewal_records = list(map(decode_ledger_record, renewals))
    except MeshwellError as error:
        renewal_records = []
        result.add_violation(f"reading stopped after {len(chain)} records: {error}")
    records, result.anchor = audit.check_chain(chain)
    result.record_count, previous = len(chain), LedgerRecord()
    for index, previous in records.items():
        result.first_time_s = result.first_time_s or previous.wall_s
        if anchor_check:
            anchor_check.add_record(index, previous)
    for record in renewal_records:
        if not is_renewal(previous, record):
            result.add_violation("a renewal after the last record changes more than times")
        previous = record
    if anchor_check:
        anchor_check.add_verdict(result)
    if markers and is_marker_ahead(markers[0], previous):
        result.add_violation(f"the ledger ends before the record in {marker_path}")
    if marker_path is None and (backup_directory := find_backup_directory(directory)):
        try:
            verify_backup(backup_directory)
        except MeshwellError as error:
            result.add_violation(f"the backup is not intact: {error}")
    result.last_time_s, result.last_release_round = previous.wall_s, previous.last_release_round
    result.epsilon_cap, result.delta = previous.epsilon_cap, previous.delta
    result.is_exhausted = previous.is_exhausted
    if previous.delta > 0:
        result.epsilon_spent = compute_epsilon(math.sqrt(previous.mu_squared), previous.delta)
        result.epsilon_bound = compute_epsilon(audit.max_mu, previous.delta)
    return result


def _find_violations(previous: LedgerRecord, record: LedgerRecord, max_mu: float) -> Iterator[str]:
    if not record.mu_squared >= previous.mu_squared:
        yield f"mu^2 decreased from {previous.mu_squared} to {record.mu_squared}"
    reserved_round = max(previous.reserved_round, record.renewed_round)
    if record.reserved_round < reserved_round:
        yield f"the reserved round decreased from {reserved_round}"
    for kind, old_s, new_s in zip(RowKind, previous.watermarks_s, record.watermarks_s, strict=True):
        if new_s < old_s:
            yield f"the watermark of {kind} decreased by {old_s - new_s:g} s"
    # A restore carries over rounds and spend that another ledger reserved.
    if record.rollback_id != previous.rollback_id:
        return
    if record.last_release_round != previous.last_release_round:
        if (record.last_release_round or 0) > reserved_round:
            yield f"round {record.last_release_round} was released before it was reserved"
        if previous.is_exhausted and record.is_exhausted:
            yield f"round {record.last_release_round} was released after the cap was reached"
        if previous.overlap_start_s:
            yield f"round {record.last_release_round} was released after this copy had stopped"
    if record.mu_squared > previous.mu_squared:
        mu = math.sqrt(record.mu_squared) / (1 + RELATIVE_TOLERANCE)
        # The cap may have been lowered between a reservation and the write of its record.
        if mu > max(_compute_mu_cap(previous), _compute_mu_cap(record)):
            yield f"spend was reserved beyond the cap of epsilon {record.epsilon_cap:g}"
        if mu > max_mu:
            yield "the spend exceeds the limit that the noise multiplier allows"


def _compute_mu_cap(record: LedgerRecord) -> float:
    return compute_mu_limit(record.epsilon_cap, record.delta) if record.epsilon_cap else 0.0


def _find_events(history: Sequence[LedgerRecord]) -> Iterator[str]:
    """Describe what the last record of `history` changes."""
    previous, record = history[-2:]
    if (record.epsilon_cap, record.delta) != (previous.epsilon_cap, previous.delta):
        yield f"Cap set to epsilon {record.epsilon_cap:g} at delta {record.delta:g}."
    if record.noise_multiplier != previous.noise_multiplier:
        yield f"Noise multiplier set to {record.noise_multiplier:.4f}."
    if record.rollback_id != previous.rollback_id:
        yield "Disk restored or replaced: the full cost was charged, and earlier rows were fenced."
        if record.is_loss_undeclared:
            yield "No restore was declared: the learner found its ledger absent or shortened."
    if (
        record.share_delays_s != previous.share_delays_s
        and record.rollback_id == previous.rollback_id
    ):
        pairs = zip(RowKind, record.share_delays_s, strict=True)
        delays = ", ".join(f"{kind} {delay_s:.10g} s" for kind, delay_s in pairs)
        yield f"Share delays set: {delays}."
    for producer_id in record.unfenced_producers:
        subject = "every producer" if producer_id == ALL_PRODUCERS else f"producer {producer_id!r}"
        yield f"Unfenced {subject} until the next start: its rows were declared never submitted."
    if record.overlap_start_s and not previous.overlap_start_s:
        yield from _describe_overlap(history)
    if record.lost_mu_squared_cap and not previous.lost_mu_squared_cap:
        yield "A lost process had a lower cap, which applies until epsilon_cap is changed."
    if record.is_exhausted and not previous.is_exhausted:
        yield "Cap reached: the learner stopped sending parameters."
    if previous.is_exhausted and not record.is_exhausted:
        yield "Cap raised: the learner may send parameters again."


def _describe_overlap(history: Sequence[LedgerRecord]) -> Iterator[str]:
    """A process that started after the other copy's is not in the history that both share."""
    last = history[-1]
    start_times_s = (record.process_start_s for record in history)
    later_times_s = [time_s for time_s in start_times_s if time_s > last.overlap_start_s]
    start_s = int(min(later_times_s, default=last.overlap_start_s))
    yield (
        "Another copy of this member was running. "
        f"This copy, started {format_time(start_s)}, stopped permanently."
    )
    records = [record for record in history if record.wall_s >= start_s]
    if not any(record.release_digest for record in records):
        yield "This copy had released nothing since that start, so it shared no row twice."
    else:
        for index, kind in enumerate(RowKind):
            first_s = start_s - max(record.share_delays_s[index] for record in records)
            if kind is RowKind.FRAUD_REPORTS:  # The delay at its arrival sets a report's spread.
                max_delay_s = max(record.share_delays_s[index] for record in history)
                first_s -= compute_max_spread_s(max_delay_s)
            yield (
                f"Rows of kind {kind} that both copies had, unfenced or with a time from "
                f"{format_time(first_s)} to {format_time(last.watermarks_s[index])}, may have "
                "been shared twice."
            )
        yield (
            "So may rows that had missed their share delay, with a time up to "
            f"{math.ceil(GROWTH * MAX_LATENESS_S / 3_600)} hours before those periods, or "
            f"{math.ceil(GROWTH * MAX_REPORT_LATENESS_S / 86_400)} days for fraud reports."
        )
    yield f"No ledger shows whether both also ran before {format_time(last.overlap_start_s)}."
