"""A log that starts again at its first page after each checkpoint. See `pages` for the format."""

from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

from meshwell.storage.errors import (
    StorageError,
    UncertainWriteError,
    convert_os_errors,
    create_storage_error,
)
from meshwell.storage.file_system import File, FileSystem
from meshwell.storage.frames import PAGE_BYTES
from meshwell.storage.log_file import LogFormat
from meshwell.storage.pages import (
    PREPARED_PAGE,
    decode_pages,
    encode_first_page,
    encode_paged_frame,
)


def _write_durably(file: File, offset: int, data: bytes) -> None:
    file.write(offset, data)
    file.sync()


class PagedLog:
    def __init__(
        self, file_system: FileSystem, directory: Path, log_format: LogFormat, base_position: int
    ) -> None:
        self.path = directory / log_format.file_name
        self.base_position = base_position
        self.has_discarded_torn_write = False
        self._file_system, self._format = file_system, log_format
        self._file: File | None = None
        self._end_page = self._prepared_page_count = 0
        self._growth_page_count = log_format.growth_bytes // PAGE_BYTES
        self._failed_page_count = 0  # of a failed frame that is not yet erased
        # Whether an earlier process may have left sectors with the stamp of the next frame.
        self._is_position_used = True

    @property
    def end_position(self) -> int:
        return self.base_position + self._end_page

    def create(self, payloads: Iterable[bytes]) -> None:
        """Atomically replace the file. `open` must follow, which makes that durable."""
        temporary_path, frames, page = self.path.with_name(f"{self.path.name}.tmp"), [], 1
        for payload in payloads:
            frames.append(encode_paged_frame(self.base_position + page, payload))
            page += len(frames[-1]) // PAGE_BYTES
        free_count = self._growth_page_count
        header = encode_first_page(self._format.magic, self.base_position + page, page + free_count)
        with convert_os_errors("replace", self.path):
            with closing(self._file_system.open_file(temporary_path, "create")) as file:
                file.write(0, b"".join([header, *frames, PREPARED_PAGE * free_count]))
                file.sync()
            self._file_system.replace_file(temporary_path, self.path)
        self._is_position_used = False

    def open(self) -> list[bytes]:
        """Discard a torn tail, and return the payloads, now durable."""
        with convert_os_errors("open", self.path):
            with closing(self._file_system.open_file(self.path, "read")) as file:
                content = file.read(0, file.get_size())
            found = decode_pages(self.path, content, self._format.magic, self.base_position)
            file = self._file_system.open_file(self.path, "pages")
            try:
                # After a failed sync, Linux keeps the pages in its cache and marks them clean.
                start, end = found.last_page * PAGE_BYTES, (found.end_page + 1) * PAGE_BYTES
                _write_durably(file, start, content[start:end])
                self._file_system.sync_directory(self.path.parent)
            except OSError:
                file.close()
                raise
        self._file, self.has_discarded_torn_write = file, found.has_torn_frame
        self._end_page, self._prepared_page_count = found.end_page, found.prepared_page_count
        if found.payloads:
            with suppress(OSError):
                file.write(0, self._encode_header(self._end_page))
        return found.payloads

    def append(self, payload: bytes) -> int:
        """Append one frame durably, and return its size. A failed frame is erased."""
        if (file := self._file) is None:
            raise StorageError(f"cannot append to {self.path}: the log is not open")
        try:
            if self._failed_page_count or self._is_position_used:
                self._erase_frame(file)
            if self._is_position_used:  # An empty frame takes that position.
                self._write_frame(file, b"")
            return self._write_frame(file, payload)
        except OSError as error:
            failure = create_storage_error("append to", self.path, error)
            with suppress(OSError):
                if self._failed_page_count:
                    self._erase_frame(file)
            raise (
                UncertainWriteError(str(failure)) if self._failed_page_count else failure
            ) from error

    def reserve_bytes(self, byte_count: int) -> None:
        """Prepare the file up to `byte_count` now. After a failure, appends grow it as usual."""
        step = self._growth_page_count
        pages = range(self._prepared_page_count, byte_count // PAGE_BYTES, step)
        if (file := self._file) is not None and pages:
            with suppress(OSError):
                for page in pages:
                    file.write(page * PAGE_BYTES, PREPARED_PAGE * step)
                file.sync()
                self._prepared_page_count = pages[-1] + step

    def restart(self, base_position: int) -> None:
        """Discard all frames. `base_position` must be durable, and at least `end_position`."""
        self.base_position, self._end_page = base_position, 1
        self._failed_page_count, self._is_position_used = 0, False

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            with convert_os_errors("close", self.path):
                file.close()

    def _write_frame(self, file: File, payload: bytes) -> int:
        frame = encode_paged_frame(self.base_position + self._end_page, payload)
        end_page = self._end_page + len(frame) // PAGE_BYTES
        if end_page >= (start_page := self._prepared_page_count):
            page_count = end_page + self._growth_page_count
            _write_durably(file, start_page * PAGE_BYTES, PREPARED_PAGE * (page_count - start_page))
            self._prepared_page_count = page_count
        header = self._encode_header(end_page)
        self._failed_page_count = end_page - self._end_page
        file.write(self._end_page * PAGE_BYTES, frame)
        file.sync()  # also of the previous header, which reveals a device that loses frames
        self._end_page, self._failed_page_count, self._is_position_used = end_page, 0, False
        try:  # noqa: SIM105 - With cold caches, `suppress` costs as much as the write.
            file.write(0, header)
        except OSError:
            pass  # An older header is also true.
        return len(frame)

    def _encode_header(self, end_page: int) -> bytes:
        position = self.base_position + end_page
        return encode_first_page(self._format.magic, position, self._prepared_page_count)

    def _erase_frame(self, file: File) -> None:
        _write_durably(
            file, self._end_page * PAGE_BYTES, PREPARED_PAGE * (self._failed_page_count or 1)
        )
        self._failed_page_count = 0
