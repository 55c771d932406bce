"""One append-only file of frames: creation, recovery, appends and atomic replacement."""

from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from zlib import crc32

from meshwell.storage.errors import (
    CorruptionError,
    StorageError,
    UncertainWriteError,
    convert_os_errors,
    create_storage_error,
)
from meshwell.storage.file_system import File, FileSystem
from meshwell.storage.frames import (
    CONFIRMED_FIELD_OFFSET,
    FILE_HEADER_BYTES,
    FORMAT_VERSION,
    FRAME_HEADER_BYTES,
    FrameReader,
    encode_confirmed_offset,
    encode_file_header,
    encode_frame,
)


@dataclass(frozen=True)
class LogFormat:
    file_name: str
    magic: bytes
    # The file grows by about this much at a time, so that most syncs write no metadata.
    growth_bytes: int


class LogFile:
    """A log with at least one frame. The first frame is written atomically with the file.

    An empty marker file records that the log was created, so that a deleted log is an error
    and not a new log.
    """

    def __init__(self, file_system: FileSystem, directory: Path, log_format: LogFormat) -> None:
        self.path = directory / log_format.file_name
        self.has_discarded_torn_write = False
        self._file_system = file_system
        self._format = log_format
        self._marker_path = directory / f".{log_format.file_name}.created"
        self._temporary_path = directory / f"{log_format.file_name}.tmp"
        self._file: File | None = None
        self._end_offset = 0  # End of the last confirmed frame.
        self._zeroed_offset = 0  # Bytes from _end_offset up to here are durable zeros,
        self._has_failed_frame = False  # unless a failed append left part of a frame there.
        self._is_directory_synced = False

    def open(self, tail_bytes: int | None = None) -> list[bytes]:
        """Open or create the log, discard a torn tail, and return the payloads, now durable.

        With `tail_bytes`, only the frames in that many bytes at the end of the file are read.
        """
        with convert_os_errors("open", self.path):
            self._file_system.remove_file(self._temporary_path)
            has_marker = self._file_system.has_file(self._marker_path)
            if not self._file_system.has_file(self.path):
                if has_marker:
                    raise CorruptionError(self.path, "the file is missing")
                self.replace([b""])
                self.close()
            self._upgrade_format()
            self._file = self._file_system.open_file(self.path, "update")
            try:
                payloads = self._recover_frames(self._file, tail_bytes)
                self._sync_directory()
                if not has_marker:
                    self._create_marker()
            except (OSError, StorageError):
                self.close()
                raise
        return payloads

    def was_created(self) -> bool:
        with convert_os_errors("read", self.path):
            return any(map(self._file_system.has_file, (self.path, self._marker_path)))

    @contextmanager
    def open_reader(self, is_header_checked: bool = True) -> Iterator[FrameReader]:
        """Open the log read-only. Another process may be appending to it or replacing it."""
        with convert_os_errors("read", self.path):
            if not self._file_system.has_file(self.path):
                raise CorruptionError(self.path, "the file is missing")
            with closing(self._file_system.open_file(self.path, "read")) as file:
                reader = FrameReader(file, self.path)
                if is_header_checked:
                    reader.read_file_header(self._format.magic)
                yield reader

    def append(self, payload: bytes) -> None:
        """Append one frame durably. A failed frame is erased at once, or by the next append."""
        file = self._file
        if file is None:
            raise StorageError(f"cannot append to {self.path}: the log is not open")
        frame = encode_frame(self._end_offset, payload)
        frame_end_offset = self._end_offset + len(frame)
        try:  # With cold caches, `convert_os_errors` costs five more Python calls.
            if not self._is_directory_synced:
                self._sync_directory()
            if frame_end_offset + FRAME_HEADER_BYTES > self._zeroed_offset:
                self._write_zeros(file, frame_end_offset + self._compute_growth_bytes(payload))
            elif self._has_failed_frame:
                self._write_zeros(file, self._zeroed_offset)
            self._has_failed_frame = True
            file.write(self._end_offset, frame)
            file.sync()
        except OSError as error:
            failure = create_storage_error("append to", self.path, error)
            with suppress(OSError):
                if self._has_failed_frame and self._is_directory_synced:
                    self._write_zeros(file, self._zeroed_offset)
            raise (
                UncertainWriteError(str(failure)) if self._has_failed_frame else failure
            ) from error
        self._has_failed_frame = False
        self._end_offset = frame_end_offset
        with suppress(OSError):  # The frame is durable, and the previous offset is also true.
            file.write(CONFIRMED_FIELD_OFFSET, encode_confirmed_offset(frame_end_offset))

    def replace(self, payloads: Iterable[bytes]) -> None:
        """Atomically replace the contents. After a failure the log holds the old or the new."""
        with convert_os_errors("replace", self.path):
            file = self._file_system.open_file(self._temporary_path, "create")
            try:
                end_offset = FILE_HEADER_BYTES
                for payload in payloads:
                    frame = encode_frame(end_offset, payload)
                    file.write(end_offset, frame)
                    end_offset += len(frame)
                file_size = end_offset + FRAME_HEADER_BYTES
                file.write(end_offset, bytes(file_size - end_offset))
                header = encode_file_header(self._format.magic)
                file.write(0, header + encode_confirmed_offset(end_offset))
                file.sync()
                self._file_system.replace_file(self._temporary_path, self.path)
            except (OSError, StorageError):
                file.close()
                with suppress(OSError):
                    self._file_system.remove_file(self._temporary_path)
                raise
            previous_file, self._file = self._file, file
            self._end_offset = end_offset
            self._zeroed_offset = file_size
            self._is_directory_synced = False
            if previous_file is not None:
                previous_file.close()
            self._sync_directory()

    def copy_to(self, destination_directory: Path) -> None:
        """Write a durable copy of the complete frames. Safe beside a running writer."""
        copy = LogFile(self._file_system, destination_directory, self._format)
        with self.open_reader() as reader:
            copy.create_copy(payload for _, payload in reader.read_frames())

    def create_copy(self, payloads: Iterable[bytes]) -> None:
        with convert_os_errors("create", self.path), closing(self):
            self.replace(payloads)
            self._create_marker()

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            with convert_os_errors("close", self.path):
                file.close()

    def _upgrade_format(self) -> None:
        with self.open_reader() as reader, closing(self):
            if reader.version < FORMAT_VERSION:
                self.replace(payload for _, payload in reader.read_frames())

    def _recover_frames(self, file: File, tail_bytes: int | None) -> list[bytes]:
        reader = FrameReader(file, self.path)
        reader.read_file_header(self._format.magic)
        file_size = file.get_size()
        start_offset: int | None = FILE_HEADER_BYTES
        if tail_bytes is not None and file_size - tail_bytes > FILE_HEADER_BYTES:
            start_offset = reader.find_frame(file_size - tail_bytes)
        frames = [] if start_offset is None else list(reader.read_frames(start_offset))
        if not frames:
            raise CorruptionError(self.path, f"no complete frame in the last {tail_bytes} bytes")
        # After a failed sync, Linux keeps the pages in its cache and marks them clean. A sync
        # alone would not make the last frame durable, so it is written again.
        last_offset, last_payload = frames[-1]
        last_frame = encode_frame(last_offset, last_payload)
        self._end_offset = last_offset + len(last_frame)
        file.write(last_offset, last_frame)
        tail = file.read(self._end_offset, file_size - self._end_offset)
        self.has_discarded_torn_write = tail != bytes(len(tail))
        self._write_zeros(file, file_size)
        file.write(CONFIRMED_FIELD_OFFSET, encode_confirmed_offset(self._end_offset))
        return [payload for _, payload in frames]

    def _compute_growth_bytes(self, payload: bytes) -> int:
        """With the hash, the logs of learners that start together grow at different records."""
        byte_count = self._format.growth_bytes // 2 + crc32(payload) % self._format.growth_bytes
        return byte_count - byte_count % FRAME_HEADER_BYTES

    def _write_zeros(self, file: File, end_offset: int) -> None:
        file.write(self._end_offset, bytes(end_offset - self._end_offset))
        file.sync()
        self._zeroed_offset, self._has_failed_frame = end_offset, False

    def _sync_directory(self) -> None:
        self._file_system.sync_directory(self.path.parent)
        self._is_directory_synced = True

    def _create_marker(self) -> None:
        self._file_system.open_file(self._marker_path, "create").close()
        self._sync_directory()
