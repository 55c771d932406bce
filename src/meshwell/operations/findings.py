"""The result of one of the doctor's checks."""

from enum import StrEnum
from typing import NamedTuple


class Severity(StrEnum):
    OK = "ok"
    WARNING = "warning"
    FAILURE = "failure"


OK, WARNING, FAILURE = Severity.OK, Severity.WARNING, Severity.FAILURE


class Finding(NamedTuple):
    severity: Severity
    subject: str
    message: str  # For a warning or a failure, it ends with the action to take.
