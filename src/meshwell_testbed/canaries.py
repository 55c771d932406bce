"""Searches the bytes that a learner sends for a producer's id and for the newest row."""

import msgspec
import numpy as np

from meshwell.features import EncodedBatch
from meshwell.learning.payload import decode_payload, encode_payload
from meshwell_testbed.records import CANARY_TEXT

PREFIX_INDEX_COUNT = 8


class FrameCanaries:
    def __init__(self) -> None:
        self._patterns = [CANARY_TEXT.encode()]
        self._index_prefix: bytes | None = None
        self._listed_prefixes: set[bytes] = set()  # that were found in a list of windows

    def record_batch(self, batch: EncodedBatch) -> None:
        if not batch.row_count or not batch.id_hashes[0]:
            return
        if not batch.indexes[0].any():  # a report without features
            self._patterns[1:2] = [batch.id_hashes[:1].tobytes()]
        elif batch.indexes.size >= PREFIX_INDEX_COUNT:
            indexes = batch.indexes.ravel()
            self._index_prefix = indexes[:PREFIX_INDEX_COUNT].tobytes()
            row = indexes[: max(PREFIX_INDEX_COUNT, batch.indexes.shape[1])]
            self._patterns[1:] = batch.id_hashes[:1].tobytes(), row.tobytes()

    def has_match(self, sent_bytes: bytes, rule_payload: bytes) -> bool:
        """`rule_payload` is what the update rule, which sees no row, returned in this round.

        Its lists of windows increase, as a row's indexes do, and can have one window in each of the
        first, small fields. That matches once in millions of releases, whereas a leak recurs. So a
        prefix inside those lists counts from the second row on, and a whole row at once.
        """
        if any(map(sent_bytes.__contains__, self._patterns)):
            return True
        if self._index_prefix is None or self._index_prefix not in sent_bytes:
            return False
        if rule_payload:
            sent_bytes = sent_bytes.replace(rule_payload, _remove_window_lists(rule_payload))
        self._listed_prefixes.add(self._index_prefix)
        return self._index_prefix in sent_bytes or len(self._listed_prefixes) > 1


def _remove_window_lists(data: bytes) -> bytes:
    payload = decode_payload(data)
    for name in "indexes", "proposal":
        indexes = np.frombuffer(getattr(payload, name) or b"", "<u2")
        if (indexes[:-1] < indexes[1:]).all():
            payload = msgspec.structs.replace(payload, **{name: b""})
    return encode_payload(payload)
