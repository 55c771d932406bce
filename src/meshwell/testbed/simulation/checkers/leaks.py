"""P1: nothing leaves but noised releases, and a row contributes to them in one pass only."""

from array import array
from dataclasses import dataclass
from typing import Any

import numpy as np

from meshwell.arrays import ByteArray
from meshwell.features import EncodedBatch
from meshwell.learning import DRAW_INTERVAL_ROUNDS
from meshwell.testbed.simulation.checkers.violations import ViolationLog

# Part of every producer id, cursor and evidence key.
CANARY = "canary-5f3a9c"
_CANARY_BYTES = CANARY.encode()
_ROW_CANARY_BYTES = 16
_MIN_RANDOM_BYTES_PER_PARAMETER = 6


@dataclass
class _Submission:
    number: int
    sequence: int
    remaining_row_count: int


class _TaggedLabels(np.ndarray[Any, np.dtype[np.uint8]]):
    """Labels that remember their submission, also after slicing."""

    submission: _Submission | None

    def __array_finalize__(self, source: Any, /) -> None:
        self.submission = getattr(source, "submission", None)


class LeakChecker:
    def __init__(self, log: ViolationLog, parameter_count: int) -> None:
        self._log = log
        self._min_random_bytes = _MIN_RANDOM_BYTES_PER_PARAMETER * parameter_count
        self._submission_count = 0
        # By sequence, the number of the submission whose rows were released, or 0.
        self._released_submissions = array("q")
        self._unreleased_submissions: list[_Submission] = []
        self._row_canary = _CANARY_BYTES
        self._release_bytes: int | None = None
        self._random_bytes = 0  # Drawn since the last release.
        self._noiseless_release_count = 0

    def start_process(self) -> None:
        self.discard_rows()
        self._random_bytes = self._noiseless_release_count = 0

    def forget_history(self) -> None:
        self._released_submissions = array("q", [0]) * len(self._released_submissions)

    def add_random_bytes(self, byte_count: int) -> None:
        self._random_bytes += byte_count

    def tag_batch(self, sequence: int, batch: EncodedBatch) -> EncodedBatch:
        self._submission_count += 1
        if sequence == len(self._released_submissions):
            self._released_submissions.append(0)
        if batch.indexes.nbytes >= _ROW_CANARY_BYTES:
            self._row_canary = batch.indexes.ravel()[: _ROW_CANARY_BYTES // 2].tobytes()
        labels = batch.labels.view(_TaggedLabels)
        labels.submission = _Submission(self._submission_count, sequence, len(labels))
        return EncodedBatch(batch.indexes, labels)

    def add_rows(self, labels: ByteArray) -> None:
        """Observe rows that enter the residuals."""
        submission = getattr(labels, "submission", None)
        if submission is None:
            self._log.add_violation(
                "P1", f"{len(labels)} rows entered the residuals without a submission"
            )
            return
        submission.remaining_row_count -= len(labels)
        if submission.remaining_row_count < 0:
            self._log.add_violation(
                "P1", f"rows of batch {submission.sequence} entered the residuals twice"
            )
        self._unreleased_submissions.append(submission)

    def discard_rows(self) -> None:
        self._unreleased_submissions.clear()

    def check_bytes(self, data: bytes) -> None:
        if _CANARY_BYTES in data or self._row_canary in data:
            self._log.add_violation("P1", "a frame contains a row, cursor, producer id or key")

    def check_release(self, release: bytes) -> None:
        for submission in self._unreleased_submissions:
            if self._released_submissions[submission.sequence] not in (0, submission.number):
                self._log.add_violation("P1", f"batch {submission.sequence} is released again")
            self._released_submissions[submission.sequence] = submission.number
        self.discard_rows()
        if self._random_bytes >= self._min_random_bytes:
            self._noiseless_release_count = 0
        elif (count := self._noiseless_release_count + 1) < DRAW_INTERVAL_ROUNDS:
            self._noiseless_release_count = count
        else:
            self._log.add_violation("P1", f"{count} releases follow no fresh random bytes")
        self._random_bytes = 0
        if self._release_bytes not in (None, len(release)):
            self._log.add_violation(
                "P1", f"release size changed from {self._release_bytes} to {len(release)} bytes"
            )
        self._release_bytes = len(release)
