"""The lines of a text file, which may end inside a line or a character."""

import codecs
import io
from collections.abc import Iterator
from typing import BinaryIO

from meshwell.features import InputTooLargeError, InvalidInputError

BLOCK_LENGTH = 2**21
MAX_ROW_LENGTH = 2**20


def read_text_blocks(stream: BinaryIO, encoding: str, is_complete: bool) -> Iterator[str]:
    """Yield blocks of lines. Unless `is_complete`, the last block may lack its final line break."""
    decoder, partial_line = _create_decoder(encoding), ""
    try:
        while len(data := stream.read(BLOCK_LENGTH)) == BLOCK_LENGTH:
            lines, line_break, partial_line = (partial_line + decoder.decode(data)).rpartition("\n")
            if len(partial_line) > MAX_ROW_LENGTH:
                raise InputTooLargeError(f"a line is longer than {MAX_ROW_LENGTH} characters")
            if line_break:
                yield _remove_marks(lines + line_break)
        block = partial_line + decoder.decode(data)
        has_partial_character = decoder.getstate()[0] and not is_complete
        block += "\ufffd" if has_partial_character else decoder.decode(b"", final=True)
    except UnicodeError:
        raise InvalidInputError(
            f"the file is not {encoding} text; save it as UTF-8, or pass its encoding, "
            "such as --encoding cp1252"
        ) from None
    if block := _remove_marks(block):
        yield terminate_line(block) if is_complete else block


def terminate_line(text: str) -> str:
    return text if text.endswith("\n") or not text else f"{text}\n"


def _create_decoder(encoding: str) -> io.IncrementalNewlineDecoder:
    try:
        "".encode(encoding)  # Unlike `codecs`, it refuses a codec such as base64.
    except LookupError:
        raise InvalidInputError(f"{encoding!r} is not a text encoding") from None
    return io.IncrementalNewlineDecoder(codecs.getincrementaldecoder(encoding)(), translate=True)


def _remove_marks(text: str) -> str:
    """Concatenated files have a byte order mark or a DOS end-of-file mark in the middle."""
    return text.replace("\ufeff", "").replace("\x1a", "")
