"""An operator's tools for one member: diagnosis, audit, backup and restore."""

from meshwell.operations.audit import audit_ledger
from meshwell.operations.audit_report import format_audit_report
from meshwell.operations.backup import BackupError, create_backup
from meshwell.operations.doctor import run_checks
from meshwell.operations.findings import Severity
from meshwell.operations.restore import restore_backup

__all__ = [
    "BackupError",
    "Severity",
    "audit_ledger",
    "create_backup",
    "format_audit_report",
    "restore_backup",
    "run_checks",
]
