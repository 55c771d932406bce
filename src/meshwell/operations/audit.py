"""Verifies a ledger from its first record, and recomputes the spend from its contents."""

import hashlib
import math
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from meshwell.config.description import format_time
from meshwell.core import LedgerRecord, decode_ledger_record
from meshwell.errors import MeshwellError
from meshwell.features import RowKind
from meshwell.paths import is_present
from meshwell.privacy import ALL_PRODUCERS, compute_epsilon, compute_mu_limit
from meshwell.privacy.ledger_record import is_renewal
from meshwell.storage import LEDGER_FORMAT, LocalFileSystem, read_ledger

RELATIVE_TOLERANCE = 1e-8  # Covers the margin that a reservation adds for rounding.
MAX_LISTED_VIOLATION_COUNT = 20
ANCHOR_PATTERN = re.compile(r"([1-9][0-9]{0,18}):[0-9a-f]{32}(:[0-9a-f]{8})?")


class AuditError(MeshwellError):
    """There is no ledger to audit, or the anchor is malformed."""


class LedgerEvent(msgspec.Struct, frozen=True):
    record_index: int
    time_s: int  # The learner's wall clock.
    description: str


class AuditResult(msgspec.Struct, kw_only=True):
    record_count: int = 0  # of permanent records
    # "count:digest" of all records, then ":id" of the last restore, if any. A later audit can
    # verify that these records are still there.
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
        self._is_verified = self._has_other_history = False
        self._rollback_id = 0
        self._restore_time_s: int | None = None

    def add_record(self, index: int, record: LedgerRecord, anchor: str) -> None:
        self._is_verified |= anchor.startswith(self._anchor)  # 0.2.0's anchors have no restore id.
        if index < self._record_count:
            self._has_other_history = _format_restore_id(record) != self._restore_id
        # A learner that finds its ledger deleted says so in record 0. That is not a declaration.
        if index > 0 and record.rollback_id != self._rollback_id:
            self._restore_time_s = record.wall_s
        self._rollback_id = record.rollback_id

    def add_verdict(self, result: AuditResult) -> None:
        if self._is_verified:
            return
        if self._has_other_history and self._restore_time_s is not None:
            result.anchor_note = (
                f"Anchor {self._anchor} cannot be checked: its newest records were lost before "
                f"the restore declared on {format_time(self._restore_time_s)}. Check an anchor "
                "from before that backup, and file the new one."
            )
        else:
            result.add_violation(f"the records of anchor {self._anchor} were removed or changed")


def _format_restore_id(record: LedgerRecord) -> str:
    return f":{record.rollback_id % 2**32:08x}" if record.rollback_id else ""


def audit_ledger(directory: Path, expected_anchor: str | None = None) -> AuditResult:
    """Read-only, streaming, and safe beside a running learner."""
    if not is_present(directory / LEDGER_FORMAT.file_name):
        raise AuditError(
            f"{directory} contains no {LEDGER_FORMAT.file_name}; expected the data directory of a "
            "learner that has run, or the `logs` directory of a backup"
        )
    anchor_check = None if expected_anchor is None else _AnchorCheck(expected_anchor)
    result, previous = AuditResult(), LedgerRecord()
    digest, max_mu, last_release_time_s = hashlib.sha256(), 0.0, 0
    renewals: list[bytes] = []
    try:
        for index, data in enumerate(read_ledger(LocalFileSystem(), directory, renewals)):
            record = decode_ledger_record(data)
            max_mu = max(max_mu, 1 / record.noise_multiplier if record.noise_multiplier else 0.0)
            for description in _find_violations(previous, record, max_mu):
                result.add_violation(f"record {index}: {description}")
            if record.release_digest:
                last_release_time_s = record.wall_s
            for description in _find_events(previous, record, last_release_time_s):
                result.events.append(LedgerEvent(index, record.wall_s, description))
            digest.update(len(data).to_bytes(4) + data)
            result.record_count = index + 1
            result.anchor = f"{index + 1}:{digest.hexdigest()[:32]}{_format_restore_id(record)}"
            if anchor_check:
                anchor_check.add_record(index, record, result.anchor)
            result.first_time_s = result.first_time_s or record.wall_s
            previous = record
        for record in map(decode_ledger_record, renewals):
            if not is_renewal(previous, record):
                result.add_violation("a renewal after the last record changes more than times")
            previous = record
    except MeshwellError as error:
        result.add_violation(f"reading stopped after {result.record_count} records: {error}")
    if anchor_check:
        anchor_check.add_verdict(result)
    result.last_time_s, result.last_release_round = previous.wall_s, previous.last_release_round
    result.epsilon_cap, result.delta = previous.epsilon_cap, previous.delta
    result.is_exhausted = previous.is_exhausted
    if previous.delta > 0:
        result.epsilon_spent = compute_epsilon(math.sqrt(previous.mu_squared), previous.delta)
        result.epsilon_bound = compute_epsilon(max_mu, previous.delta)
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


def _find_events(
    previous: LedgerRecord, record: LedgerRecord, last_release_time_s: int
) -> Iterator[str]:
    if (record.epsilon_cap, record.delta) != (previous.epsilon_cap, previous.delta):
        yield f"Cap set to epsilon {record.epsilon_cap:g} at delta {record.delta:g}."
    if record.noise_multiplier != previous.noise_multiplier:
        yield f"Noise multiplier set to {record.noise_multiplier:.4f}."
    if record.rollback_id != previous.rollback_id:
        yield "Disk restored or replaced: the full cost was charged, and earlier rows were fenced."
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
        yield from _describe_overlap(record, last_release_time_s)
    if record.is_exhausted and not previous.is_exhausted:
        yield "Cap reached: the learner stopped sending parameters."
    if previous.is_exhausted and not record.is_exhausted:
        yield "Cap raised: the learner may send parameters again."


def _describe_overlap(record: LedgerRecord, last_release_time_s: int) -> Iterator[str]:
    start_s = int(record.overlap_start_s)
    yield (
        "Another copy of this member was running. "
        f"This copy, started {format_time(start_s)}, stopped permanently."
    )
    if last_release_time_s < start_s:
        yield "This copy had released nothing, so no row was shared twice."
        return
    for kind, delay_s, end_s in zip(
        RowKind, record.share_delays_s, record.watermarks_s, strict=True
    ):
        yield (
            f"Rows of kind {kind} that both copies had, unfenced or with a time from "
            f"{format_time(start_s - delay_s)} to {format_time(end_s)}, may have been shared twice."
        )
