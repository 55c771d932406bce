"""What `meshwell ingest` reports: how many rows will be shared, and what to change if not all."""

import math
import time
from dataclasses import dataclass

import numpy as np

from meshwell.client import BatchReceipt
from meshwell.features import ID_COLUMN, EncodedBatch, LabelCode, RowKind
from meshwell.importer.reader import FileReader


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
    unmatched_row_count: int = 0
    sent_label_count: int = 0  # skipped by the reading thread, and not in `duplicate_row_count`
    refused_row_count: int = 0  # unmatched reports for which the learner has no room
    retraction_count: int = 0  # Among the fenced rows.
    max_late_age_s: float = 0.0

    @property
    def new_row_count(self) -> int:
        trained_count = self.scheduled_row_count + self.late_row_count + self.fenced_row_count
        return trained_count + self.unmatched_row_count

    @property
    def durable_row_count(self) -> int:
        return self.new_row_count + self.skipped_row_count

    @property
    def skipped_row_count(self) -> int:
        return self.duplicate_row_count + self.sent_label_count

    def add_receipt(self, receipt: BatchReceipt, batch: EncodedBatch) -> None:
        self.scheduled_row_count += receipt.scheduled_row_count
        self.late_row_count += receipt.late_row_count
        self.fenced_row_count += receipt.fenced_row_count
        self.duplicate_row_count += receipt.duplicate_row_count
        self.changed_row_count += receipt.changed_row_count
        self.unmatched_row_count += receipt.unmatched_row_count
        retraction_count = int(np.count_nonzero(batch.labels == LabelCode.RETRACTION))
        self.retraction_count += min(retraction_count, receipt.fenced_row_count)
        if receipt.late_row_count:
            age_s = np.nanmax(time.time() - batch.event_times, initial=self.max_late_age_s)
            self.max_late_age_s = float(age_s)

    def describe_changes(self) -> str:
        """Return the error message for a nonzero `changed_row_count`."""
        return (
            f"{self.changed_row_count} rows have a {ID_COLUMN} that the learner first received "
            "with other features. The earlier features stand, unless the learner has not stored "
            "them, as before an upgrade. If these are new transactions, "
            "export ids that are unique across days and terminals, and ingest them again."
        )

    def describe_refusals(self) -> str:
        return (
            f"{self.refused_row_count} rows are not stored: the learner has no transaction for "
            "them, and already has its maximum of unmatched reports. All other rows are ingested. "
            "Run again after ingesting their transactions, or after earlier reports have expired."
        )

    def describe_unmatched(self) -> str:
        return (
            f"{self.unmatched_row_count} rows have no transaction in the learner. They are stored, "
            f"and count once a transaction with the same {ID_COLUMN} is ingested. If the learner "
            "has lost those, ingest their file again with --producer-id resend-NAME."
        )

    def describe_sharing(self, reader: FileReader, is_local_only: bool, is_unfenced: bool) -> str:
        """Return one line with the four counts and the advice that applies."""
        sentences = [
            f"Sharing: {self.scheduled_row_count} scheduled, {self.late_row_count} late, "
            f"{self.fenced_row_count} fenced, {self.skipped_row_count} duplicate."
        ]
        if self.late_row_count or self.fenced_row_count:
            sentences.append("Late and fenced rows train only the local model.")
        if self.late_row_count:
            sentences.append(
                f"The oldest row was {math.ceil(self.max_late_age_s)} s old: ingest sooner, or "
                f"raise share_delay_s.{reader.kind} in the member file."
            )
        if self.fenced_row_count > self.retraction_count and not is_local_only:
            absent_columns = None if is_unfenced else reader.describe_absent_columns()
            sentences.append(absent_columns or _describe_fence(reader.kind, is_unfenced))
            if absent_columns:
                sentences.append("That helps later rows only; these stay local.")
        elif self.retraction_count:
            sentences.append("Retractions are always fenced.")
        return " ".join(sentences)
