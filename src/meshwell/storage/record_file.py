"""A file that holds one small record, in the logs' checksummed format, and is replaced whole."""

from contextlib import closing
from pathlib import Path

from meshwell.storage.errors import CorruptionError, convert_os_errors
from meshwell.storage.file_system import FileSystem
from meshwell.storage.log_file import LogFile, LogFormat

PIN_FILE_NAME = "pinned-model.bin"  # float32 parameters, in the data directory


def _create_log(file_system: FileSystem, path: Path) -> LogFile:
    return LogFile(file_system, path.parent, LogFormat(path.name, b"MWRECORD", growth_bytes=0))


def read_record_file(file_system: FileSystem, path: Path) -> bytes | None:
    """Return the record, or None if the file is absent or empty."""
    with convert_os_errors("read", path):
        if not file_system.has_file(path):
            return None
        with closing(file_system.open_file(path, "read")) as file:
            if file.get_size() == 0:
                return None
    with _create_log(file_system, path).open_reader() as reader:
        (_, record), *_ = reader.read_frames()  # to the end, which detects a truncation
    return record


def read_pin(file_system: FileSystem, directory: Path) -> bytes | None:
    """Return None without a pin. The file is replaced atomically, so an empty one is damaged."""
    with convert_os_errors("read", path := directory / PIN_FILE_NAME):
        had_file = file_system.has_file(path)  # A running learner may add or remove it meanwhile.
        pin = read_record_file(file_system, path)
        if pin is None and had_file and file_system.has_file(path):
            raise CorruptionError(path, "the file is empty")
    return pin


def salvage_record_file(file_system: FileSystem, path: Path) -> bytes | None:
    """Return an intact copy of a damaged file's record, if it has one."""
    with _create_log(file_system, path).open_reader(is_header_checked=False) as reader:
        return next(reader.salvage_payloads(), None)


def write_record_file(
    file_system: FileSystem, path: Path, record: bytes, copy_count: int = 1
) -> None:
    """Replace the file atomically. It is durable on return."""
    with closing(_create_log(file_system, path)) as log:
        log.replace([record] * copy_count)
