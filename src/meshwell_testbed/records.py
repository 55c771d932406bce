"""The record of a run: per member, what its clients, its learner and the test bed saw, in order.

The simulator passes each entry straight to the checker. In a run on real processes, every process
appends its entries to the member's one file, each with a single write, so the file's order is
causal and a killed process loses none. Times are Unix times. The format's version is in the run
file.
"""

import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Union

import msgspec

ENTRIES_FILE_NAME = "entries.jsonl"
PROBE_ROW_COUNT = 16
# Values planted in rows, producer ids and cursors. Nothing that leaves a learner may contain one.
CANARY_TEXT = "canary-5f3a9c"
CANARY_VALUES = {"card_id": 7_391_846_205_517_364_829, "merchant_id": 6_284_019_573_846_291_537}
CANARY_PATTERNS = tuple(
    pattern
    for value in CANARY_VALUES.values()
    for pattern in (str(value).encode(), value.to_bytes(8, "little"), value.to_bytes(8, "big"))
)


class Entry(msgspec.Struct, frozen=True, tag=True, array_like=True, gc=False):
    time_s: float


class BatchSent(Entry, frozen=True):
    """`is_new` is False if earlier batches had all of its rows, and None if they may have some."""

    producer: int
    sequence: int
    row_count: int
    is_new: bool | None
    due_s: float
    merged_due_times_s: list[float] = []  # of the further batches in this request


class Receipt(msgspec.Struct, frozen=True, array_like=True):
    scheduled_row_count: int = 0
    late_row_count: int = 0
    fenced_row_count: int = 0
    duplicate_row_count: int = 0


class BatchAcknowledged(Entry, frozen=True):
    producer: int
    sequence: int
    retry_count: int
    receipt: Receipt


class BatchRefused(Entry, frozen=True):
    """The learner refused a correct batch permanently, or never answered."""

    cause: str


class BatchNotStored(Entry, frozen=True):
    """The learner answered that its disk failed, and that it has not stored this batch."""

    producer: int
    sequence: int


class PositionReported(Entry, frozen=True):
    producer: int
    next_sequence: int


class ObservedCounters(msgspec.Struct, frozen=True):
    round_count: int = 0
    on_time_round_count: int = 0
    skipped_round_count: int = 0
    sent_bytes: int = 0


class ObservedStatus(msgspec.Struct, frozen=True):
    """The keys of a learner's status that the record keeps."""

    state: str
    round: int | None
    transaction_count: int
    fraud_report_count: int
    shared_row_count: int
    waiting_row_count: int
    epsilon_spent: float
    transport: ObservedCounters = ObservedCounters()


class StatusRequested(Entry, frozen=True):
    pass


class StatusReceived(Entry, frozen=True):
    status: ObservedStatus


class SnapshotServed(Entry, frozen=True):
    """Its logits for PROBE_ROW_COUNT fixed rows stand for its content."""

    round: int
    logits: tuple[float, ...]


class SnapshotRefused(Entry, frozen=True):
    pass


class SnapshotStored(Entry, frozen=True):
    """The learner has made this content durable, and serves it from now on."""

    digest: int


class SnapshotLoaded(Entry, frozen=True):
    """A new process continues from this content."""

    digest: int


class ScoreReturned(Entry, frozen=True):
    due_s: float
    is_answered: bool


class HoldoutScored(Entry, frozen=True):
    """Expected log losses on new rows of the member's own traffic, after the last batch."""

    local_loss: float
    snapshot_loss: float
    local_calibration: float  # the mean score over the true fraud rate


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """What the newest record in the ledger file covers."""

    round: int = -1
    mu_squared: float = 0.0


class ReleaseSent(Entry, frozen=True):
    """One per distinct release in a round's frames. The counts are totals of the process."""

    round: int
    digest: int
    noise_multiplier: float
    random_byte_count: int
    noised_value_count: int  # that have left the mechanism
    mechanism_row_count: int
    reservation: Reservation


class CanaryFound(Entry, frozen=True):
    location: str


class RowsShared(Entry, frozen=True):
    """Rows enter the mechanism. Of those in the sample, the uint64 id hashes and label codes."""

    row_count: int
    id_hashes: bytes
    label_codes: bytes


class WindowsSaved(Entry, frozen=True):
    """A checkpoint gets sums. `indexes` are the uint32 indexes of those that have rows."""

    digest: int
    indexes: bytes


class WindowsLoaded(Entry, frozen=True):
    digest: int


class WindowsEmptied(Entry, frozen=True):
    """Of the windows that were saved or loaded, these left the mechanism or were discarded."""

    indexes: bytes
    is_released: bool


class SumsKept(Entry, frozen=True):
    """This many windows still have their rows after they left the mechanism."""

    window_count: int


class RowsLearned(Entry, frozen=True):
    """The local model trains on rows. `checksum` is a sum over the rows."""

    row_count: int
    checksum: int


class LocalModelSaved(Entry, frozen=True):
    digest: int


class LocalModelLoaded(Entry, frozen=True):
    digest: int


class CapSet(Entry, frozen=True):
    epsilon: float
    delta: float


class ProcessStarted(Entry, frozen=True):
    pass


class ProcessReady(Entry, frozen=True):
    pass


class ImageSaved(Entry, frozen=True):
    """The test bed copies the member's files after this entry."""

    image_id: int


class DiskLost(Entry, frozen=True):
    """The data directory returned to the image `image_id`, or with None was wiped.

    Each flag states that the injected faults left no evidence from which a learner could recover.
    """

    image_id: int | None = None
    is_marker_lost: bool = False  # The start marker is gone, or went back to the image too.
    is_time_lost: bool = False  # Neither its own clock nor its neighbors' median was right.
    may_lose_round: bool = False  # It was isolated, and its own clock was wrong too.
    # The true round, if a shared clock error may have left its rounds an offset that is now lost.
    offset_free_round: int | None = None
    may_lose_model: bool = False  # No other member is certain to be reachable and to have it.


class IdsDamaged(Entry, frozen=True):
    """Two files of one segment were damaged, so rows with its ids may look new when resent."""

    max_id_count: int


class FaultEnded(Entry, frozen=True):
    """The member was down or paused (a process fault), or its links were impaired."""

    start_time_s: float
    is_process_fault: bool


class CpuSampled(Entry, frozen=True):
    cpu_s: float
    device_bytes: int = 0  # written to the host's device, per member of the host


class StepsSampled(Entry, frozen=True):
    cpu_s: tuple[float, ...]  # the mean of each step of the cycle


class MemorySampled(Entry, frozen=True):
    pss_bytes: int
    descriptor_count: int


AddEntry = Callable[[Entry], None]

_ENCODER = msgspec.json.Encoder()
_DECODER = msgspec.json.Decoder(Union[tuple(Entry.__subclasses__())])  # noqa: UP007


class EntryWriter:
    """Appends to one member's file."""

    def __init__(self, member_directory: Path) -> None:
        member_directory.mkdir(parents=True, exist_ok=True)
        self._file = (member_directory / ENTRIES_FILE_NAME).open("ab", buffering=0)

    def add_entry(self, entry: Entry) -> None:
        self._file.write(_ENCODER.encode(entry) + b"\n")

    def close(self) -> None:
        self._file.close()


def create_snapshot_entry(
    time_s: float, round_number: int, probabilities: Iterable[float]
) -> SnapshotServed:
    return SnapshotServed(time_s, round_number, tuple(math.log(p / (1 - p)) for p in probabilities))


def read_entries(member_directory: Path) -> list[Entry]:
    return _DECODER.decode_lines((member_directory / ENTRIES_FILE_NAME).read_bytes())


def get_snapshot_path(member_directory: Path, round_number: int) -> Path:
    return member_directory / f"snapshot-{round_number}.npy"
