"""Joins two ledgers of one member into one hash chain that has every readable record of both.

An *entry* is a record with its link. An entry that does not continue the chain, because the two
ledgers diverged or its predecessor is damaged, is *embedded*: it is appended as the record
`zero byte | entry`. Its original link then still shows which entry it followed.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from meshwell.storage.errors import CorruptionError
from meshwell.storage.file_system import FileSystem
from meshwell.storage.ledger import (
    _LINK,
    LEDGER_FORMAT,
    RENEWALS_FORMAT,
    _encode_next_link,
    get_ledger_record,
)
from meshwell.storage.log_file import LogFile

_EMBEDDED_TAG = b"\0"  # Any other record starts with its format version.


def get_entry_index(entry: bytes) -> int:
    return int.from_bytes(entry[:8], "little")


def get_embedded_entry(record: bytes) -> bytes | None:
    return record[1:] if record.startswith(_EMBEDDED_TAG) else None


def unwrap_record(record: bytes) -> bytes:
    """Return `record`, or the record that it embeds at any depth."""
    while (entry := get_embedded_entry(record)) is not None:
        record = get_ledger_record(entry)
    return record


def append_entry(chain: list[bytes], record: bytes) -> None:
    chain.append(_encode_link(chain, len(chain)) + record)


def has_predecessor(chain: Sequence[bytes], entry: bytes) -> bool:
    """Return whether `entry` is a first entry, or follows an entry of `chain`."""
    index = get_entry_index(entry)
    return index <= len(chain) and entry.startswith(_encode_link(chain, index))


def split_linked_runs(entries: Iterable[bytes]) -> list[list[bytes]]:
    """Split `entries` before each one that does not follow the previous one."""
    runs: list[list[bytes]] = []
    for entry in entries:
        if not (runs and entry.startswith(_encode_link(runs[-1], len(runs[-1])))):
            runs.append([])
        runs[-1].append(entry)
    return runs


def merge_entries(first_entries: Sequence[bytes], second_entries: Sequence[bytes]) -> list[bytes]:
    """Return the chain that follows `first_entries` wherever they have an entry, then the rest."""
    merged: list[bytes] = []
    for entry in sorted([*first_entries, *second_entries], key=get_entry_index):
        if entry.startswith(_encode_link(merged, len(merged))):
            merged.append(entry)
    linked = set(merged)
    embedded = {get_embedded_entry(get_ledger_record(entry)) for entry in merged}
    new_entries = (entry for entry in first_entries if entry not in embedded)
    for entry in dict.fromkeys([*new_entries, *second_entries]):
        if entry not in linked:
            append_entry(merged, _EMBEDDED_TAG + entry)
    return merged


def salvage_entries(file_system: FileSystem, directory: Path) -> Iterator[bytes]:
    """Yield each permanent entry whose checksums are valid. An unknown version raises."""
    log = LogFile(file_system, directory, LEDGER_FORMAT)
    with suppress(CorruptionError), log.open_reader():
        pass
    with suppress(CorruptionError), log.open_reader(is_header_checked=False) as reader:
        yield from filter(None, reader.salvage_payloads())


def salvage_chain(file_system: FileSystem, directory: Path, newest_record: bytes) -> list[bytes]:
    """Return `salvage_entries`. If only the last ones are lost, the rest would verify as a whole
    ledger, so `newest_record` follows in an entry that has no predecessor.
    """
    entries = list(salvage_entries(file_system, directory))
    log, is_header_intact = LogFile(file_system, directory, LEDGER_FORMAT), False
    with suppress(CorruptionError), log.open_reader():
        is_header_intact = True
    try:
        with log.open_reader(is_header_checked=is_header_intact) as reader:
            list(reader.read_frames())
    except CorruptionError:
        if all(has_predecessor(entries, entry) for entry in entries):
            entries.append(_LINK.pack(len(entries) + 1, b"") + newest_record)
    return entries


def write_entries(file_system: FileSystem, directory: Path, chain: Sequence[bytes]) -> None:
    """Create a durable ledger without renewals."""
    LogFile(file_system, directory, LEDGER_FORMAT).create_copy([b"", *chain])
    LogFile(file_system, directory, RENEWALS_FORMAT).create_copy([b""])


def _encode_link(entries: Sequence[bytes], entry_count: int) -> bytes:
    """Return the link of the entry that follows the first `entry_count` of `entries`."""
    previous = entries[entry_count - 1] if entry_count else b""
    return _encode_next_link(Path(LEDGER_FORMAT.file_name), previous)
