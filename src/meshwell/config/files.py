"""Bounded reads and atomic, durable writes of configuration files."""

import codecs
import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from meshwell.config.validation import ConfigError, StructType, convert_document, quote_value
from meshwell.errors import MeshwellError
from meshwell.paths import is_present
from meshwell.storage import LocalFileSystem

SECRET_MODE = 0o600
PUBLIC_MODE = 0o644
MAX_FILE_BYTES = 32 * 1024 * 1024

FileStamp = tuple[int, ...] | None


class UnreadableFileError(ConfigError):
    """A later read of the same file may succeed."""


def read_file_stamp(path: str | Path) -> FileStamp:
    """Return a value that changes when `path` is edited or replaced, or None on an error."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def read_file(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise UnreadableFileError(f"{path}: {error.strerror}") from None
    if len(content) > MAX_FILE_BYTES:
        raise ConfigError(f"{path}: larger than the limit of {MAX_FILE_BYTES} bytes")
    return content


def write_file(path: Path, content: bytes, mode: int) -> None:
    """Replace `path`, or the target of the link `path`. A reader sees the old or the new file."""
    path = path.resolve()
    try:
        descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
        try:
            with open(descriptor, "wb") as file:
                if os.geteuid() == 0:  # The learner's account must still be able to read it.
                    owner = (path if is_present(path) else path.parent).stat()
                    os.fchown(descriptor, owner.st_uid, owner.st_gid)
                elif mode & 0o044 == 0o040:  # Only the present group may read it.
                    os.fchown(descriptor, -1, path.stat().st_gid)
                os.fchmod(descriptor, mode)
                file.write(content)
                file.flush()
                os.fsync(descriptor)
            os.replace(temporary_name, path)
        finally:
            Path(temporary_name).unlink(missing_ok=True)
        LocalFileSystem().sync_directory(path.parent)
    except OSError as error:
        raise ConfigError(f"{path}: cannot write: {error.strerror}") from None


def create_directory(path: Path) -> None:
    path.mkdir(mode=0o700, exist_ok=True)
    if os.geteuid() == 0:  # The learner's account must be able to write to it.
        os.chown(path, (owner := path.parent.stat()).st_uid, owner.st_gid)
    LocalFileSystem().sync_directory(path.parent)


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    """Exclude other callers from reading `path` for an update until this one has replaced it."""
    while True:
        # On NFS, an exclusive lock requires a descriptor that is open for writing.
        with path.open("r+b" if os.access(path, os.W_OK) else "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if os.path.samestat(os.fstat(file.fileno()), path.stat()):  # Not replaced meanwhile.
                yield
                return


def read_json_file(
    path: Path, struct_type: type[StructType], format_name: str, *older_names: str
) -> StructType:
    """Load a JSON file whose `format` key must be `format_name` or one of `older_names`."""
    content = read_file(path).removeprefix(codecs.BOM_UTF8)
    try:
        # A tree of dictionaries would double the memory that a large roster retains.
        raw_values = msgspec.json.decode(content, type=dict[str, msgspec.Raw])
        actual_format = msgspec.json.decode(raw_values.pop("format", b"null"))
        if actual_format not in (format_name, *older_names):
            raise ConfigError(
                f'{path}: format = {quote_value(actual_format)}: expected "{format_name}"'
            )
        content = msgspec.json.encode(raw_values)
        with contextlib.suppress(msgspec.ValidationError, MeshwellError):
            return msgspec.json.decode(content, type=struct_type)
        document = msgspec.json.decode(content)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigError(f"{path}: not a {format_name} file: {error}") from None
    return convert_document(document, struct_type, path)  # Raises, with the key and the value.


def write_json_file(
    path: Path, value: msgspec.Struct | dict[str, object], format_name: str, mode: int = PUBLIC_MODE
) -> None:
    document = {"format": format_name, **msgspec.to_builtins(value)}
    write_file(path, msgspec.json.format(msgspec.json.encode(document)) + b"\n", mode)
