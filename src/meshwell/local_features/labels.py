"""Which of the rows are fraud, and since when that has been known."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray
from meshwell.features import EncodedBatch, LabelCode
from meshwell.features.transactions import remove_date_spread
from meshwell.local_features.history import MerchantFrauds
from meshwell.local_features.rows import number_transactions
from meshwell.privacy.id_retention import SHORT_RETENTION_S
from meshwell.storage.transaction_segments import Rows

MAX_STATEMENT_COUNT = 500_000  # Beyond it, those that arrived first expire.
# `known_s` is the time of a report or retraction, and that of the transaction for a label.
STATEMENT_DTYPE = np.dtype(
    {
        "names": ["id", "time_s", "known_s", "merchant", "day", "code"],
        "formats": ["<u8", "<f8", "<f8", "<u2", "<u2", "u1"],
    }
)


def find_members(sorted_ids: NDArray[np.uint64], ids: NDArray[np.uint64]) -> BoolArray:
    if not len(sorted_ids):
        return np.zeros(len(ids), bool)
    return np.asarray(sorted_ids.take(sorted_ids.searchsorted(ids), mode="clip") == ids)


def _resolve_statements(statements: bytes) -> Rows:
    """Return those that stand, in the order of their ids."""
    rows = np.frombuffer(statements, STATEMENT_DTYPE).copy()
    rows["time_s"][rows["time_s"] < 0] = np.nan  # The join has `-arrival_s` for a missing time.
    updates = rows[is_update := rows["code"] == LabelCode.TRANSACTION]
    rows = rows[~is_update]
    updates = updates[updates["id"].argsort(kind="stable")]
    is_updated = find_members(updates["id"], rows["id"])
    updates = updates[updates["id"].searchsorted(rows["id"][is_updated], "right") - 1]
    for name in "time_s", "merchant":
        rows[name][is_updated] = updates[name]
    is_report = rows["code"] >= LabelCode.FRAUD_REPORT
    ranks = rows["code"] * is_report, np.where(is_report, rows["known_s"], 0)
    numbers = number_transactions(rows["id"], rows["time_s"], np.zeros(len(rows), np.int8))
    rows = rows[order := np.lexsort((*ranks, numbers))]
    rows = rows[(np.diff(numbers[order], append=-1) != 0) & (rows["code"] != LabelCode.LEGITIMATE)]
    rows["known_s"] = np.where(rows["code"] == LabelCode.FRAUD, rows["time_s"], rows["known_s"])
    return np.asarray(rows)


class LabelTable:
    """Has every report and retraction, every label 1, and each label 0 that corrects one.

    Reports and retractions outrank labels. Of those, the later one stands, and on a tie the
    retraction. Of labels, the last one stands. A transaction only supplies its time and merchant.
    """

    def __init__(self, state: bytes) -> None:
        self.merged, self.new = b"", bytearray(state)
        self.merge_statements(state, 0)()

    def add_statements(
        self, rows: EncodedBatch, is_replacement: BoolArray, merchant_field: int, day: int
    ) -> int:
        """Return the number of new statements."""
        is_stated = (rows.labels != LabelCode.LEGITIMATE) & (rows.labels != LabelCode.TRANSACTION)
        if (is_update := is_replacement | (rows.labels == LabelCode.LEGITIMATE)).any():
            new_ids = np.frombuffer(self.new, STATEMENT_DTYPE)["id"]
            for ids in self.fraud_ids, np.sort(np.append(new_ids, rows.id_hashes[is_stated])):
                is_stated |= is_update & find_members(ids, rows.id_hashes)
            del new_ids  # A view would prevent the growth of `new`.
        rows = rows.select_rows(is_stated & (rows.id_hashes != 0))
        statements = np.empty(rows.row_count, STATEMENT_DTYPE)
        statements["id"], statements["time_s"] = rows.id_hashes, rows.transaction_times
        statements["known_s"] = remove_date_spread(rows.event_times, rows.id_hashes)
        statements["merchant"], statements["code"] = rows.indexes[:, merchant_field], rows.labels
        statements["day"] = day
        self.new += statements.tobytes()
        return rows.row_count

    def find_frauds(self, rows: Rows) -> BoolArray:
        """A statement is not about the other transactions that have used its id."""
        starts = self.fraud_ids.searchsorted(rows["id"])
        ends = self.fraud_ids.searchsorted(rows["id"], "right")
        labels = np.zeros(len(rows), bool)
        while len(indexes := np.flatnonzero(starts < ends)):
            differences_s = self._fraud_times_s[starts[indexes]] - rows["time_s"][indexes]
            labels[indexes] |= ~(abs(differences_s) > SHORT_RETENTION_S)  # also without a time
            starts += 1
        return labels

    def merge_statements(self, new: bytes, first_day: int) -> Callable[[], None]:
        """Any thread may call this with a copy of `self.new`. The result applies the merge."""
        old, ids = np.frombuffer(self.merged, STATEMENT_DTYPE), np.frombuffer(new, STATEMENT_DTYPE)
        is_kept = ~find_members(np.sort(ids["id"]), old["id"])
        changed = _resolve_statements(old.compress(~is_kept).tobytes() + new)
        rows = np.frombuffer(b"".join([self.merged, changed.tobytes()]), STATEMENT_DTYPE)
        order = np.flatnonzero(
            np.append(is_kept, np.ones(len(changed), bool)) & (rows["day"] >= first_day)
        )
        order = order[rows["id"][order].argsort(kind="stable")]  # of two sorted runs
        if len(order) > MAX_STATEMENT_COUNT:
            order = np.delete(
                order, rows["day"][order].argsort(kind="stable")[:-MAX_STATEMENT_COUNT]
            )
        rows = rows.take(order)
        frauds = rows.compress(rows["code"] != LabelCode.RETRACTION)
        results = frauds["id"].copy(), frauds["time_s"].copy(), MerchantFrauds(frauds)
        merged = rows.tobytes()

        def apply_merge() -> None:
            self.merged, self.new = merged, self.new[len(new) :]
            self.fraud_ids, self._fraud_times_s, self.merchant_frauds = results

        return apply_merge
