"""A table's keys are uint64, and its values uint32."""

def create_values(
    flags: bytes, contents: bytes, times: bytes, earliest: float, retention: float, /
) -> bytes:
    """Return one uint32 per row: `expiry_day << 16 | fingerprint << 8 | flags`.

    The expiry day is the first to begin after `max(time, earliest) + retention`, where a NaN time
    is ignored. The fingerprint, from 1 to 255, is a hash of the row's uint16 `contents`.
    """

def merge_values(
    table_keys: memoryview,
    table_values: memoryview,
    ids: bytes,
    multiplier: int,
    stored_values: bytes,
    values: bytes,
    min_value: int,
    /,
) -> tuple[int, bytes]:
    """Merge each value into its id's entry, in order. Return the new entries' count, and the
    previous flags, with 0x80 added if the fingerprints differ.

    An id's key is `id * multiplier % 2**64`. Key 0 marks an empty slot, and is never stored. The
    previous value merges the entry and the stored value, if any, and ignores each if it is below
    `min_value`. Merging takes the later day, the first nonzero fingerprint and all flags.
    """

def find_values(
    table_keys: memoryview,
    table_values: memoryview,
    ids: bytes,
    multiplier: int,
    values: bytearray,
    /,
) -> None:
    """Raise each uint32 of `values` to that of its id's entry, if it has one."""

def list_entries(table_keys: memoryview, table_values: memoryview, /) -> tuple[bytes, bytes]:
    """Return the keys and the values of the slots that are not empty, in the slots' order."""
