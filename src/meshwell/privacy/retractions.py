"""The recently retracted ids. Their waiting reports are withdrawn, and later ones are no resends.

The id memory cannot tell either: a report can outlast its claim, and flags have no times.
"""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import BoolArray, Float64Array
from meshwell.features import LabelCode
from meshwell.privacy.id_table import Entries, IdRun, IdTable
from meshwell.privacy.row_buffer import RowArray
from meshwell.storage.key_segments import KeyArray

# Each `end_s` has a margin of a day, which covers its rounding.
WITHDRAWAL_DTYPE = np.dtype([("end_s", "<f4")])  # an upper bound of the report's instant
# A report or retraction, which is remembered until `end_s`. The largest stands.
STATEMENT_DTYPE = np.dtype([("reported_at_s", "<f8"), ("label", "u1"), ("end_s", "<f4")])
RETRACTION = LabelCode.RETRACTION.value


class Retractions:
    def __init__(self, withdrawals: Sequence[IdRun], statements: Sequence[IdRun]) -> None:
        self.withdrawals = IdTable(withdrawals, WITHDRAWAL_DTYPE)
        self.statements = IdTable(statements, STATEMENT_DTYPE)  # These affect only receipts.

    def withdraw_reports(self, id_hashes: KeyArray, max_instants_s: Float64Array | float) -> None:
        if len(id_hashes):
            entries = self.withdrawals.find_entries(id_hashes)
            entries["end_s"] = np.maximum(entries["end_s"], max_instants_s)
            self.withdrawals.add_entries(id_hashes, entries)

    def find_withdrawn_reports(self, rows: RowArray) -> BoolArray:
        return np.asarray(rows["time"] <= self.withdrawals.find_entries(rows["id"].copy())["end_s"])

    def add_statements(
        self, id_hashes: KeyArray, statements: Entries, was_retracted: BoolArray
    ) -> list[int]:
        """Return the indexes of the `statements` that reverse an earlier one on a retracted id."""
        stored, reversal_indexes = self.statements.find_entries(id_hashes), []
        latest: dict[int, tuple[float, int, float]] = {}
        columns = id_hashes.tolist(), statements.tolist(), stored.tolist()
        for index, (id_hash, new, old) in enumerate(zip(*columns, strict=True)):
            previous = latest.get(id_hash) or (old if old[1] else None)
            if previous is None and was_retracted[index]:  # Up to 0.4.0, no statement was stored.
                previous = 0.0, RETRACTION, new[2]
            if previous := previous or (new if new[1] == RETRACTION and id_hash else None):
                reported_at_s, label, _ = max(previous, new)
                latest[id_hash] = reported_at_s, label, max(previous[2], new[2])
                if label != previous[1]:
                    reversal_indexes.append(index)
        entries = np.array(list(latest.values()), STATEMENT_DTYPE)
        self.statements.add_entries(np.array(list(latest), np.uint64), entries)
        return reversal_indexes

    def remove_expired(self, report_watermark_s: float, expiry_limit_s: float) -> None:
        self.withdrawals.take_expired_entries(report_watermark_s)
        self.statements.take_expired_entries(expiry_limit_s)
