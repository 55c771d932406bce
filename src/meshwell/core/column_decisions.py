"""The member's column policy, with the local columns of a later process whose disk was lost.

A restored member file can be older than a decision. Only the neighbors' summaries then have it.
"""

from dataclasses import replace

from meshwell.features import FeatureSpec
from meshwell.features.column_policy import ColumnPolicy
from meshwell.privacy import LedgerRecord
from meshwell.privacy.ledger_summary import COLUMN_BIT_COUNT, LedgerSummary


class ColumnDecisions:
    def __init__(self, spec: FeatureSpec, stored: LedgerRecord) -> None:
        self._spec, self._stored = spec, stored
        names = enumerate((spec.label_column, *spec.column_names))  # An append moves none.
        self._bits = {name: 1 << index % COLUMN_BIT_COUNT for index, name in names}
        self._received_bitmap = 0  # Each bit applies once, so that an edit can end its effect.
        self.lost_names = frozenset[str]()  # They are local until a policy declares them local.
        self.apply_policy(ColumnPolicy())

    def apply_policy(self, policy: ColumnPolicy) -> None:
        self._policy = policy
        declared_names = {name for name, value in policy.decisions.items() if value == "local"}
        self.lost_names -= declared_names
        policy = replace(
            policy, decisions={**policy.decisions, **dict.fromkeys(self.lost_names, "local")}
        )
        self.local_names = policy.list_local_columns(self._spec)
        self.undecided_names = policy.list_undecided_columns(self._spec)
        self.is_sharing_paused = policy.is_sharing_paused(self._spec)
        self.bitmap = sum({self._bits.get(name, 0) for name in declared_names | self.lost_names})

    def receive_summary(self, summary: LedgerSummary) -> bool:
        """Return whether `summary` has local columns that a lost disk may have taken with it."""
        stored, bitmap = self._stored, summary.local_column_bitmap & ~self._received_bitmap
        is_own = summary.process_start_s == stored.process_start_s
        is_lost = stored.is_state_lost or summary.is_ahead(stored) or summary.is_later(stored)
        if is_own or not bitmap or not is_lost:
            return False
        self._received_bitmap |= bitmap
        self.lost_names |= {name for name, bit in self._bits.items() if bit & bitmap}
        self.apply_policy(self._policy)
        return True
