"""What `meshwell ingest` reports: how many rows will be shared, and what to change if not all."""

import math
import time
from dataclasses import dataclass

import numpy as np

from meshwell.client import BatchReceipt, ReportCheck
from meshwell.features import ID_COLUMN, EncodedBatch, LabelCode, RowKind
from meshwell.importer.reader import FileReader


def describe_report_check(
    check: ReportCheck, changed_names: list[str], location: str, is_joined: bool
) -> str:
    """`changed_names` explain `check.changed_rows`, and `location` is that of the first."""
    findings = [f"column {name!r} {reason}" for name, reason in check.differences.items()]
    if check.changed_rows:
        cause = f", probably in column {' or '.join(map(repr, changed_names))}"
        findings.append(
            f"{len(check.changed_rows)} of {check.known_row_count} compared reports, first "
            f"{location}, differ from their transactions{cause if changed_names else ''}"
        )
    advice = (
        "Pass the transaction files and the options with which the feed was ingested"
        if is_joined
        else "Pass --transactions FILE... to take these columns from your transactions"
    )
    return (
        f"the fraud reports differ from the feed: {'; '.join(findings)}. {advice}, or "
        "--allow-differences if the reports are right"
    )


def _describe_fence(kind: RowKind, is_unfenced: bool) -> str:
    text = (
        "Rows are always fenced if their time is over a day ahead (check --time-zone), or if their "
        "id may have expired or been lost."
    )
    if kind is RowKind.FRAUD_REPORTS:
        text += " So is a report over 60 days after its transaction."
    if is_unfenced:
        return text
    return (
        f"{text} Others are fenced if their time is missing, or before the learner's first start "
        "or a restore. Run again with --unfence only if those were not sent before a restore, "
        "reinstallation or upgrade, or they are shared twice."
    )


@dataclass
class IngestSummary:
    scheduled_row_count: int = 0
    late_row_count: int = 0
    fenced_row_count: int = 0
    duplicate_row_count: int = 0
    rejected_row_count: int = 0
    changed_row_count: int = 0
    retraction_count: int = 0  # Among the fenced rows.
    max_late_age_s: float = 0.0

    @property
    def new_row_count(self) -> int:
        return self.scheduled_row_count + self.late_row_count + self.fenced_row_count

    @property
    def durable_row_count(self) -> int:
        return self.new_row_count + self.duplicate_row_count

    def add_receipt(self, receipt: BatchReceipt, batch: EncodedBatch) -> None:
        self.scheduled_row_count += receipt.scheduled_row_count
        self.late_row_count += receipt.late_row_count
        self.fenced_row_count += receipt.fenced_row_count
        self.duplicate_row_count += receipt.duplicate_row_count
        self.changed_row_count += receipt.changed_row_count
        retraction_count = int(np.count_nonzero(batch.labels == LabelCode.RETRACTION))
        self.retraction_count += min(retraction_count, receipt.fenced_row_count)
        if receipt.late_row_count:
            age_s = np.nanmax(time.time() - batch.event_times, initial=self.max_late_age_s)
            self.max_late_age_s = float(age_s)

    def describe_changes(self, kind: RowKind) -> str:
        """Return the error message for a nonzero `changed_row_count`."""
        advice = (
            "They do not describe their transactions as the feed did; pass --transactions FILE."
            if kind is RowKind.FRAUD_REPORTS
            else "The earlier features stand. If these are new transactions, export ids that are "
            "unique across days and terminals, and ingest them again."
        )
        return (
            f"{self.changed_row_count} rows have a {ID_COLUMN} that the learner first received "
            f"with other features. {advice}"
        )

    def describe_sharing(
        self, reader: FileReader, is_local_only: bool, is_unfenced: bool, is_joined: bool
    ) -> str:
        """Return one line with the four counts and the advice that applies."""
        sentences = [
            f"Sharing: {self.scheduled_row_count} scheduled, {self.late_row_count} late, "
            f"{self.fenced_row_count} fenced, {self.duplicate_row_count} duplicate."
        ]
        if self.late_row_count or self.fenced_row_count:
            sentences.append("Late and fenced rows train only the local model.")
        if self.late_row_count:
            sentences.append(
                f"The oldest row was {math.ceil(self.max_late_age_s)} s old: ingest sooner, or "
                f"raise share_delay_s.{reader.kind} in the member file."
            )
        if self.fenced_row_count > self.retraction_count and not is_local_only:
            absent_columns = None if is_joined or is_unfenced else reader.describe_absent_columns()
            sentences.append(absent_columns or _describe_fence(reader.kind, is_unfenced))
            if absent_columns:
                sentences.append("That helps later rows only; these stay local.")
        elif self.retraction_count:
            sentences.append("Retractions are always fenced.")
        return " ".join(sentences)
