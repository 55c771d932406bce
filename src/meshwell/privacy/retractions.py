"""The recently retracted ids. Their waiting reports are withdrawn, and later ones are no resends.

The id memory cannot tell either: a report can outlast its claim, and flags have no times.
"""

import msgspec

from meshwell.features import LabelCode
from meshwell.storage.records import UnixTime


class Statement(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A report or retraction. The largest stands."""

    reported_at_s: UnixTime
    label: int
    end_s: UnixTime  # until which it is remembered


class Retractions:
    def __init__(self, end_times_s: dict[int, float], statements: dict[int, Statement]) -> None:
        self.end_times_s = dict(end_times_s)  # by id hash, an upper bound of the report's time
        self.statements = dict(statements)  # These affect only receipts.

    def add_statement(
        self, id_hash: int, statement: Statement, max_report_time_s: float, was_retracted: bool
    ) -> bool:
        """Return whether `statement` reverses an earlier one about a retracted id."""
        previous = self.statements.get(id_hash)
        if previous is None and was_retracted:  # Releases up to 0.4.0 stored no statement.
            previous = Statement(0.0, LabelCode.RETRACTION, statement.end_s)
        if statement.label == LabelCode.RETRACTION and id_hash:
            end_s = self.end_times_s.get(id_hash, max_report_time_s)
            self.end_times_s[id_hash] = max(end_s, max_report_time_s)
            previous = previous or statement
        if previous is None:
            return False
        latest = self.statements[id_hash] = max(previous, statement)
        return latest.label != previous.label

    def remove_expired(self, report_watermark_s: float, expiry_limit_s: float) -> None:
        end_times, statements = self.end_times_s.items(), self.statements.items()
        self.end_times_s = {key: end_s for key, end_s in end_times if end_s > report_watermark_s}
        self.statements = {key: item for key, item in statements if item.end_s > expiry_limit_s}
