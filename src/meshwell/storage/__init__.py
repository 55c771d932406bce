"""Durable logs of opaque bytes: the ledger, and the batch log with its checkpoint.

Every call blocks. Whatever opening returns is durable. After a failed append a log stays usable,
and the failed records never reappear, except after an `UncertainWriteError` with no later success.
"""

from meshwell.storage.batch_log import BATCH_LOG_FORMAT, BatchLog, copy_batch_log
from meshwell.storage.errors import CorruptionError, StorageError, UncertainWriteError
from meshwell.storage.file_system import (
    Closeable,
    File,
    FileSystem,
    LocalFileSystem,
    OpenMode,
    ReadableFile,
    lock_directory,
)
from meshwell.storage.ledger import (
    LEDGER_FORMAT,
    RENEWALS_FORMAT,
    Ledger,
    copy_ledger,
    read_ledger,
    salvage_ledger,
)
from meshwell.storage.record_file import read_record_file, write_record_file

__all__ = [
    "BATCH_LOG_FORMAT",
    "LEDGER_FORMAT",
    "RENEWALS_FORMAT",
    "BatchLog",
    "Closeable",
    "CorruptionError",
    "File",
    "FileSystem",
    "Ledger",
    "LocalFileSystem",
    "OpenMode",
    "ReadableFile",
    "StorageError",
    "UncertainWriteError",
    "copy_batch_log",
    "copy_ledger",
    "lock_directory",
    "read_ledger",
    "read_record_file",
    "salvage_ledger",
    "write_record_file",
]
