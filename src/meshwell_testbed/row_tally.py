"""Counts, from a member's record, what became of the rows that were acknowledged."""

from collections import Counter
from collections.abc import Iterable

import msgspec

from meshwell_testbed import records


class RowTally:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._sent_row_count = self._process_shared_count = 0

    def add_entry(self, entry: records.Entry) -> None:
        match entry:
            case records.BatchSent():
                self._sent_row_count = entry.row_count
            case records.BatchAcknowledged():
                self.counts["transaction_count"] += self._sent_row_count
                self.counts.update(msgspec.structs.asdict(entry.receipt))
            case records.StatusReceived():
                # What a killed process shared after its last status is not counted.
                shared_count = entry.status.shared_row_count
                self.counts["shared_row_count"] += shared_count - self._process_shared_count
                self._process_shared_count = shared_count
                self.counts["waiting_row_count"] = entry.status.waiting_row_count
            case records.ProcessStarted():
                self._process_shared_count = 0


def summarize_row_counts(member_counts: Iterable[Counter[str]]) -> dict[str, float | None]:
    counts: Counter[str] = sum(member_counts, Counter())
    names = ("transaction_count", *records.Receipt.__struct_fields__, "shared_row_count")
    row_count = counts["transaction_count"] - counts["waiting_row_count"]
    return {
        **{name: counts[name] for name in names},
        "waiting_row_count": counts["waiting_row_count"],
        "shared_row_share": counts["shared_row_count"] / row_count if row_count else None,
    }
