"""The lines of a text file, which may still be being written."""

import os
import stat
import time
from collections.abc import Iterator
from typing import TextIO

import psutil

from meshwell.features import InputTooLargeError, InvalidInputError

BLOCK_LENGTH = 2**21
MAX_ROW_LENGTH = 2**20
QUIET_PERIOD_S = 1.0


def read_text_blocks(stream: TextIO, notes: list[str]) -> Iterator[str]:
    """Yield blocks of whole lines. An incomplete last line is left out and reported in `notes`."""
    initial_status = os.fstat(stream.fileno())
    while block := _read_block(stream):
        is_terminated = block.endswith("\n")
        if not is_terminated and _is_being_written(stream.fileno(), initial_status):
            notes.append("The file is still being written, so its last line was not read.")
            block = block.rpartition("\n")[0]
        # Concatenated files have a byte order mark or a DOS end-of-file mark in the middle.
        yield block.replace("\ufeff", "").replace("\x1a", "") + ("" if is_terminated else "\n")
        if not is_terminated:
            return


def _read_block(stream: TextIO) -> str:
    try:
        block, line_end = stream.read(BLOCK_LENGTH), stream.readline(MAX_ROW_LENGTH)
    except UnicodeError:
        raise InvalidInputError(
            f"the file is not {stream.encoding} text; save it as UTF-8, or pass its encoding, "
            "such as --encoding cp1252"
        ) from None
    if len(line_end) == MAX_ROW_LENGTH:
        raise InputTooLargeError(f"a line is longer than {MAX_ROW_LENGTH} characters")
    return block + line_end


def _is_being_written(descriptor: int, initial_status: os.stat_result) -> bool:
    """Return whether the file grows, or a process that this user can see has it open to write."""
    if not stat.S_ISREG(initial_status.st_mode):
        return False
    age_s = time.time() - initial_status.st_mtime
    time.sleep(min(QUIET_PERIOD_S, max(0.0, QUIET_PERIOD_S - age_s)))
    paths = [file.path for file in psutil.Process().open_files() if file.fd == descriptor]
    has_writer = any(
        file.path in paths and getattr(file, "mode", "r") != "r"  # Only Linux reports the mode.
        for process in psutil.process_iter(["open_files"], ad_value=[])
        if process.pid != os.getpid()
        for file in process.info["open_files"]
    )
    return has_writer or os.fstat(descriptor).st_size != initial_status.st_size
