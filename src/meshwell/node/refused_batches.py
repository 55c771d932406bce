"""Remembers the producers whose last batch was invalid. No row count shows their feeds."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from meshwell.node.status_warnings import StatusWarning

MAX_PRODUCER_COUNT = 8  # The oldest refusal is forgotten first.
MIN_WARNING_PERIOD_S = 600


class Refusal(NamedTuple):
    kind: str
    batch_count: int  # since the producer's last valid batch
    time_s: float  # monotonic


class RefusedBatches:
    """It keeps no error message, since that may quote a row."""

    def __init__(self) -> None:
        self._refusals: dict[str, Refusal] = {}

    def add_refusal(self, producer_id: str, kind: str, time_s: float) -> None:
        count = self._refusals.pop(producer_id, Refusal(kind, 0, 0)).batch_count + 1
        self._refusals[producer_id] = Refusal(kind, count, time_s)
        if len(self._refusals) > MAX_PRODUCER_COUNT:
            del self._refusals[next(iter(self._refusals))]

    def clear_refusals(self, producer_id: str) -> None:
        self._refusals.pop(producer_id, None)

    def list_warnings(
        self, share_delays_s: Mapping[str, float], time_s: float
    ) -> Iterator[StatusWarning]:
        """A refusal is reported for one share delay, which covers the period of its feed."""
        for producer_id, (kind, count, refusal_s) in self._refusals.items():
            if time_s - refusal_s < max(MIN_WARNING_PERIOD_S, share_delays_s[kind]):
                batches = f"{count:,} batches" if count > 1 else "batch"
                message = (
                    f"the last {batches} of kind {kind} from the producer {producer_id} had "
                    "invalid input; the producer got the cause, such as a missing transaction_id. "
                    "Its next valid batch clears this warning"
                )
                yield StatusWarning("ingest", message)
