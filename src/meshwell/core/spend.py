"""Reservations: the one place that decides whether a release or a snapshot may leave.

A record reserves rounds and spend well ahead, so a send never waits for the disk.

Epochs make a restored disk detectable. A row enters the residuals only after a record with a new
epoch, issued after the row became durable, is itself durable. Every frame carries the durable
epoch. A disk that lacks a released row therefore also lacks an epoch that the neighbors have seen.
"""

import hashlib
import math

from msgspec.structs import replace

from meshwell.arrays import Float64Array
from meshwell.core.records import RESERVATION_FACTOR, LedgerRecord, charge_rollback
from meshwell.gossip import Evidence
from meshwell.learning import DRAW_INTERVAL_ROUNDS
from meshwell.privacy import Accountant, compute_epsilon, compute_mu_limit

RESERVED_ROUND_COUNT = 50
RESERVED_DRAW_COUNT = RESERVED_ROUND_COUNT // DRAW_INTERVAL_ROUNDS + 1
RENEWAL_INTERVAL_ROUNDS = 10
# An echo can be older than the lost process's last record by the time that a link takes to fail.
ROLLBACK_MARGIN_EPOCHS = 5
ROLLBACK_MARGIN_ROUNDS = ROLLBACK_MARGIN_EPOCHS * RENEWAL_INTERVAL_ROUNDS


class SpendLedger:
    def __init__(
        self, stored: LedgerRecord, accountant: Accountant, noise_multiplier: float
    ) -> None:
        self._accountant = accountant
        self.durable = stored
        self._durable_at_limit = charge_rollback(stored, 0)
        # What the next record will say. It is never behind `durable`.
        self.draft = replace(stored, noise_multiplier=noise_multiplier)
        if stored.mu_squared >= self._durable_at_limit.mu_squared and self.draft == stored:
            # If that is the cap, the last process may have refused a release and not recorded it.
            exhausted = max(item.exhausted_mu_squared for item in (stored, self._durable_at_limit))
            self.draft = replace(stored, exhausted_mu_squared=exhausted)
        self.has_failed = False
        self._known = stored  # bounds what earlier processes are known to have reserved
        self._in_flight: LedgerRecord | None = None
        self._is_write_due = False
        self._mu_squared_cap = 0.0
        self._release_hash = hashlib.sha256()
        self._has_uncommitted_release = False

    @property
    def is_exhausted(self) -> bool:
        return self.draft.exhausted_mu_squared > 0

    def compute_epsilon_spent(self) -> float:
        return compute_epsilon(math.sqrt(self.durable.mu_squared), self.draft.delta)

    def set_cap(self, epsilon_cap: float, delta: float) -> None:
        """Apply the member's cap. Exhaustion ends only with a cap above the one that caused it."""
        cap = self._mu_squared_cap = compute_mu_limit(epsilon_cap, delta) ** 2
        exhausted = self.draft.exhausted_mu_squared
        if cap < self.draft.mu_squared:
            exhausted = max(exhausted, self.draft.mu_squared)
        elif cap > exhausted:
            exhausted = 0.0
        self._update_draft(
            replace(
                self.draft, epsilon_cap=epsilon_cap, delta=delta, exhausted_mu_squared=exhausted
            )
        )

    def reserve_ahead(
        self, round_number: int, couplings: Float64Array | None, is_releasing: bool
    ) -> None:
        """Renew the reservation if it is due. `couplings` is None if no release is expected."""
        reserved_round = round_number + RESERVED_ROUND_COUNT
        is_due = reserved_round - self.draft.reserved_round >= RENEWAL_INTERVAL_ROUNDS
        mu_squared = self.draft.mu_squared
        if couplings is not None and not self.is_exhausted and (is_due or not is_releasing):
            projection = self._accountant.project_spend(couplings, RESERVED_DRAW_COUNT)
            projection = min(projection, self._accountant.mu_squared_limit) * RESERVATION_FACTOR
            mu_squared = max(mu_squared, min(projection, self._mu_squared_cap))
        if is_due or mu_squared > self.draft.mu_squared:
            self._update_draft(
                replace(
                    self.draft,
                    reserved_round=max(reserved_round, self.draft.reserved_round),
                    mu_squared=mu_squared,
                    epoch=self.draft.epoch + (is_releasing and self._in_flight is None),
                )
            )

    def is_round_reserved(self, round_number: int) -> bool:
        return round_number <= self.durable.reserved_round

    def authorize_release(self, round_number: int, couplings: Float64Array) -> bool:
        """Return whether a durable reservation covers this release. Refusal at the cap is final."""
        if self.is_exhausted:
            return False
        spend = self._accountant.project_spend(couplings, 1)
        if spend > self._mu_squared_cap:
            self._update_draft(replace(self.draft, exhausted_mu_squared=self._mu_squared_cap))
            return False
        return (
            self.is_round_reserved(round_number)
            and spend <= self.durable.mu_squared
            and self.durable.rollback_id == self.draft.rollback_id
        )

    def commit_release(self, round_number: int, release: bytes) -> None:
        self._release_hash.update(release)
        self._has_uncommitted_release = True
        self.draft = replace(self.draft, last_release_round=round_number)

    def get_evidence(self, incarnation: int) -> Evidence:
        record = self._durable_at_limit
        spend = record.mu_squared, record.exhausted_mu_squared
        return Evidence(incarnation, record.epoch, record.reserved_round, *spend)

    def is_past_ledger(self, evidence: Evidence) -> bool:
        """Return whether an earlier process wrote `evidence` in a record that this disk lacks."""
        return (
            evidence.epoch > self._known.epoch
            or evidence.reserved_round > self._known.reserved_round
        )

    def record_rollback(self, evidence: Evidence, rollback_id: int) -> int:
        """Charge the full limit, and return the last round that the lost process may have used."""
        self._known = LedgerRecord(
            epoch=max(self._known.epoch, evidence.epoch + ROLLBACK_MARGIN_EPOCHS),
            reserved_round=max(
                self._known.reserved_round, evidence.reserved_round + ROLLBACK_MARGIN_ROUNDS
            ),
        )
        draft = charge_rollback(self.draft, rollback_id)
        self._update_draft(
            replace(
                draft,
                mu_squared=max(draft.mu_squared, evidence.mu_squared),
                exhausted_mu_squared=max(draft.exhausted_mu_squared, evidence.exhausted_mu_squared),
                epoch=max(self.draft.epoch, self._known.epoch),
                reserved_round=max(self.draft.reserved_round, self._known.reserved_round),
            )
        )
        self.set_cap(draft.epsilon_cap, draft.delta)
        return self._known.reserved_round

    def request_write(self) -> None:
        self._is_write_due |= self._has_uncommitted_release

    def take_record(self, wall_s: float) -> LedgerRecord | None:
        if self._in_flight is not None or not self._is_write_due:
            return None
        digest = self._release_hash.digest() if self._has_uncommitted_release else b""
        self._in_flight = replace(self.draft, release_digest=digest, wall_s=int(wall_s))
        self._release_hash, self._has_uncommitted_release = hashlib.sha256(), False
        self._is_write_due = False
        return self._in_flight

    def complete_record(self, is_durable: bool) -> None:
        record, self._in_flight = self._in_flight, None
        if record is None:
            raise RuntimeError("complete_record was called with no record in flight")
        self.has_failed = not is_durable
        if is_durable:
            self.durable, self._durable_at_limit = record, charge_rollback(record, 0)
        elif record.release_digest:  # the next record commits to these releases through the digest
            self._release_hash.update(record.release_digest)
            self._has_uncommitted_release = True

    def retry_failed_write(self) -> None:
        self._is_write_due |= self.has_failed and self._in_flight is None

    def _update_draft(self, draft: LedgerRecord) -> None:
        self._is_write_due |= draft != self.draft
        self.draft = draft
