"""Verifies a ledger from its first record, and recomputes the spend from its contents."""

import hashlib
import math
from collections.abc import Iterator
from pathlib import Path

import msgspec

from meshwell.core import LedgerRecord, decode_ledger_record
from meshwell.errors import MeshwellError
from meshwell.paths import is_present
from meshwell.privacy import compute_epsilon, compute_mu_limit
from meshwell.storage import LEDGER_FORMAT, LocalFileSystem, read_ledger

RELATIVE_TOLERANCE = 1e-8  # Covers the margin that a reservation adds for rounding.
MAX_LISTED_VIOLATION_COUNT = 20


class AuditError(MeshwellError):
    """There is no ledger to audit."""


class LedgerEvent(msgspec.Struct, frozen=True):
    record_index: int
    time_s: int  # The learner's wall clock.
    description: str


class AuditResult(msgspec.Struct, kw_only=True):
    record_count: int = 0
    # "count:digest" of all records. A later audit can verify that they are still there.
    anchor: str = ""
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


def audit_ledger(directory: Path, expected_anchor: str | None = None) -> AuditResult:
    """Read-only, streaming, and safe beside a running learner."""
    if not is_present(directory / LEDGER_FORMAT.file_name):
        raise AuditError(
            f"{directory} contains no {LEDGER_FORMAT.file_name}; expected the data directory of a "
            "learner that has run, or the `logs` directory of a backup"
        )
    result, previous = AuditResult(), LedgerRecord()
    digest, has_seen_anchor = hashlib.sha256(), expected_anchor is None
    max_mu = 0.0
    try:
        for index, data in enumerate(read_ledger(LocalFileSystem(), directory)):
            record = decode_ledger_record(data)
            max_mu = max(max_mu, 1 / record.noise_multiplier if record.noise_multiplier else 0.0)
            for description in _find_violations(previous, record, max_mu):
                result.add_violation(f"record {index}: {description}")
            for description in _find_events(previous, record):
                result.events.append(LedgerEvent(index, record.wall_s, description))
            digest.update(len(data).to_bytes(4) + data)
            result.record_count = index + 1
            result.anchor = f"{index + 1}:{digest.hexdigest()[:32]}"
            has_seen_anchor |= result.anchor == expected_anchor
            result.first_time_s = result.first_time_s or record.wall_s
            previous = record
    except MeshwellError as error:
        result.add_violation(f"reading stopped after {result.record_count} records: {error}")
    if not has_seen_anchor:
        result.add_violation(f"the records of anchor {expected_anchor} were removed or changed")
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
    if record.reserved_round < previous.reserved_round:
        yield f"the reserved round decreased from {previous.reserved_round}"
    # A restore carries over rounds and spend that another ledger reserved.
    if record.rollback_id != previous.rollback_id:
        return
    if record.last_release_round != previous.last_release_round:
        if (record.last_release_round or 0) > previous.reserved_round:
            yield f"round {record.last_release_round} was released before it was reserved"
        if previous.is_exhausted and record.is_exhausted:
            yield f"round {record.last_release_round} was released after the cap was reached"
    if record.mu_squared > previous.mu_squared:
        mu = math.sqrt(record.mu_squared) / (1 + RELATIVE_TOLERANCE)
        # The cap may have been lowered between a reservation and the write of its record.
        if mu > max(_compute_mu_cap(previous), _compute_mu_cap(record)):
            yield f"spend was reserved beyond the cap of epsilon {record.epsilon_cap:g}"
        if mu > max_mu:
            yield "the spend exceeds the limit that the noise multiplier allows"


def _compute_mu_cap(record: LedgerRecord) -> float:
    return compute_mu_limit(record.epsilon_cap, record.delta) if record.epsilon_cap else 0.0


def _find_events(previous: LedgerRecord, record: LedgerRecord) -> Iterator[str]:
    if (record.epsilon_cap, record.delta) != (previous.epsilon_cap, previous.delta):
        yield f"Cap set to epsilon {record.epsilon_cap:g} at delta {record.delta:g}."
    if record.noise_multiplier != previous.noise_multiplier:
        yield f"Noise multiplier set to {record.noise_multiplier:.4f}."
    if record.rollback_id != previous.rollback_id:
        yield "Disk restored or replaced: the full limit was charged and producers were fenced."
    if record.is_exhausted and not previous.is_exhausted:
        yield "Cap reached: the learner stopped sending parameters."
    if previous.is_exhausted and not record.is_exhausted:
        yield "Cap raised: the learner may send parameters again."
