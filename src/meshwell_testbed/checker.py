"""Checks one member's record against the promises P1 to P5. It imports nothing from the learner.

Each class follows the entries in order, and yields one message per violation. The parts of P5 that
compare members are in `assessment` and `simulation.retention`.
"""

import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell_testbed import records
from meshwell_testbed.records import Entry

MAX_STORED_VIOLATION_COUNT = 5  # per member and promise
MIN_RANDOM_BYTES_PER_VALUE = 8
# Windows lengthen with the alliance's age, so the limit grows to two of the intercept's longest.
MIN_NOISELESS_RELEASE_LIMIT, MAX_NOISELESS_RELEASE_LIMIT = 50, 1_000
TRANSACTION_CODE, FRAUD_REPORT_CODE = 2, 3  # Codes 0 and 1 are rows with a label.
RELATIVE_TOLERANCE = 1e-9
SNAPSHOT_HISTORY_LENGTH = 1_000
# Distances are RMS differences of the probes' logits, less their mean. Content goes back if it
# returns to within this ratio of the farthest distance that it had from an earlier snapshot.
MAX_RETURN_RATIO = 0.25
# Learning can undo a short move, or a move of one or two weights, but only inexactly. A move counts
# from this distance on, if half of the probes take part in it by the second number of logits.
MIN_RETURN_DISTANCE, MIN_MEDIAN_RETURN_LOGITS = 0.1, 0.01
# The intercept alone may return exactly, to a value at which the update rule clamps it.
# States are exchanged in steps of 1/2048, so a merge may round a logit back by two of them.
MIN_EXACT_RETURN_LOGITS = 0.001


class Violation(msgspec.Struct, frozen=True):
    """`promise` is "P1" to "P5", "liveness", or "error" for an unexpected exception."""

    promise: str
    round: int  # of the run
    slot: int | None  # None for the network as a whole.
    message: str

    def __str__(self) -> str:
        subject = "network" if self.slot is None else f"member {self.slot}"
        return f"{self.promise} at round {self.round}, {subject}: {self.message}"


class _LeakCheck:
    """P1: only noised values leave, and each id enters the mechanism once."""

    def __init__(self) -> None:
        self.shared_entries: list[records.RowsShared] = []
        self._period_starts = [0]  # Indexes of `shared_entries` from which times may recur.
        self._reset_counts()

    def _reset_counts(self) -> None:
        self._shared_row_count = self._noiseless_count = 0
        self._random_byte_count = self._noised_value_count = 0

    def check_entry(self, entry: Entry) -> Iterator[str]:
        match entry:
            case records.RowsShared():
                self._shared_row_count += entry.row_count
                if entry.label_codes:
                    self.shared_entries.append(entry)
            case records.ReleaseSent():
                if excess := entry.mechanism_row_count - self._shared_row_count:
                    yield f"{excess} rows entered the mechanism without passing the watermark"
                yield from self._check_noise(entry)
            case records.CanaryFound():
                yield f"{entry.location} contains a canary"
            case records.ProcessStarted():
                self._reset_counts()
            case records.DiskLost(is_time_lost=True):
                self._period_starts.append(len(self.shared_entries))

    def _check_noise(self, release: records.ReleaseSent) -> Iterator[str]:
        byte_count = release.random_byte_count - self._random_byte_count
        value_count = release.noised_value_count - self._noised_value_count
        self._random_byte_count += byte_count
        self._noised_value_count += value_count
        self._noiseless_count = 0 if value_count else self._noiseless_count + 1
        if byte_count < MIN_RANDOM_BYTES_PER_VALUE * value_count:
            yield f"{value_count} values left the mechanism with {byte_count} fresh random bytes"
        limit = min(MIN_NOISELESS_RELEASE_LIMIT + release.round // 2, MAX_NOISELESS_RELEASE_LIMIT)
        if self._noiseless_count > limit:
            yield f"{self._noiseless_count} releases follow no output of the mechanism"

    def find_repeated_ids(self) -> Iterator[tuple[float, str]]:
        for start, end in itertools.pairwise([*self._period_starts, len(self.shared_entries)]):
            yield from self._find_repeats(self.shared_entries[start:end])

    @staticmethod
    def _find_repeats(entries: Sequence[records.RowsShared]) -> Iterator[tuple[float, str]]:
        """A row with a label counts as both its transaction and its report."""
        id_hashes = np.frombuffer(b"".join(entry.id_hashes for entry in entries), "<u8")
        codes = np.frombuffer(b"".join(entry.label_codes for entry in entries), np.uint8)
        entry_ends = np.cumsum([len(entry.label_codes) for entry in entries])
        for part, other_code in (("transaction", FRAUD_REPORT_CODE), ("label", TRANSACTION_CODE)):
            rows = np.flatnonzero((codes != other_code) & (id_hashes != 0))
            repeats = np.delete(rows, np.unique(id_hashes[rows], return_index=True)[1])
            if len(repeats):
                occurrences = np.flatnonzero(id_hashes == id_hashes[repeats[0]])
                times_s = [entries[i].time_s for i in entry_ends.searchsorted(occurrences, "right")]
                yield (
                    times_s[-1],
                    f"{len(repeats)} times, an id's {part} entered the mechanism again; the first "
                    f"with codes {codes[occurrences].tolist()} in {times_s[-1] - times_s[0]:.1f} s",
                )
        if (codes > FRAUD_REPORT_CODE).any():
            yield entries[-1].time_s, "a retraction entered the mechanism"


class _WindowCheck:
    """P1: no row's contribution to a parameter is in two outputs, across restarts and rollbacks.

    A row enters once, so only a copy of a window's sums can repeat it. All copies have one serial.
    """

    def __init__(self) -> None:
        self._serials: dict[int, int] = {}  # by index, of the open windows that have a copy
        self._serials_by_digest: dict[int, dict[int, int]] = {}
        self._released_serials: set[int] = set()
        self._new_serials = itertools.count()

    def check_entry(self, entry: Entry) -> Iterator[str]:
        match entry:
            case records.WindowsSaved():
                self._serials_by_digest[entry.digest] = {
                    index: self._serials.setdefault(index, next(self._new_serials))
                    for index in np.frombuffer(entry.indexes, "<u4").tolist()
                }
            case records.WindowsLoaded():
                self._serials = self._serials_by_digest.get(entry.digest, {}).copy()
            case records.WindowsEmptied():
                indexes = self._serials.keys() & np.frombuffer(entry.indexes, "<u4").tolist()
                serials = {self._serials.pop(index) for index in indexes}
                if entry.is_released:
                    if repeats := serials & self._released_serials:
                        yield f"{len(repeats)} stored windows left the mechanism again"
                    self._released_serials |= serials
            case records.SumsKept():
                yield f"{entry.window_count} windows kept their rows after they left the mechanism"
            case records.DiskLost(is_time_lost=True):
                self._released_serials.clear()


class _SpendCheck:
    """P2: each release is paid for in the ledger before it is sent, and within the cap."""

    def __init__(self) -> None:
        self._cap = records.CapSet(0.0, 0.0, 0.0)
        self._highest_cap = self._reported_epsilon = 0.0
        self._released_mu_squared = 0.0  # The highest of any process.
        self._expects_spend = False
        self._spends_by_image: dict[int | None, tuple[float, float]] = {None: (0.0, 0.0)}

    def check_entry(self, entry: Entry) -> Iterator[str]:
        match entry:
            case records.ReleaseSent(reservation=reservation):
                spend = (1 - RELATIVE_TOLERANCE) / entry.noise_multiplier**2
                spend = self._released_mu_squared = max(spend, self._released_mu_squared)
                if entry.round > reservation.round or spend > reservation.mu_squared:
                    yield f"sent round {entry.round} at mu^2={spend:.6g}, but has {reservation}"
                if not _is_within_cap(max(spend, reservation.mu_squared), self._cap):
                    yield f"sent round {entry.round} above epsilon_cap={self._cap.epsilon}"
            case records.StatusRequested():
                self._expects_spend = self._released_mu_squared > 0
            case records.StatusReceived():
                # A cap that was lowered below the spend cannot undo it, so the highest one applies.
                epsilon = entry.status.epsilon_spent
                if not self._reported_epsilon <= epsilon <= self._highest_cap:
                    yield (
                        f"epsilon_spent={epsilon} is outside of the earlier spend "
                        f"{self._reported_epsilon} and the cap {self._highest_cap}"
                    )
                elif self._expects_spend and epsilon == 0:
                    yield "epsilon_spent is 0 after a release"
                self._reported_epsilon = epsilon
            case records.CapSet():
                self._cap, self._highest_cap = entry, max(self._highest_cap, entry.epsilon)
            case records.ImageSaved(image_id=image_id):
                self._spends_by_image[image_id] = self._reported_epsilon, self._released_mu_squared
            case records.DiskLost(is_marker_lost=True, image_id=image_id):
                self._reported_epsilon, self._released_mu_squared = self._spends_by_image[image_id]
                self._expects_spend = False


def _is_within_cap(mu_squared: float, cap: records.CapSet) -> bool:
    """Evaluate the privacy profile of the Gaussian mechanism at the cap's epsilon."""
    mu = math.sqrt(mu_squared)
    upper, lower = (math.erfc((cap.epsilon / mu + sign * mu / 2) / 2**0.5) / 2 for sign in (-1, 1))
    return upper - math.exp(cap.epsilon) * lower <= cap.delta * (1 + 100 * RELATIVE_TOLERANCE)


class _ReleaseCheck:
    """P3: new release bytes have a round above every earlier one."""

    def __init__(self) -> None:
        self._highest_round, self._digest = -1, 0

    def check_entry(self, entry: Entry) -> Iterator[str]:
        if isinstance(entry, records.ReleaseSent) and entry.digest != self._digest:
            if entry.round <= self._highest_round:
                yield f"sent new bytes for round {entry.round} after round {self._highest_round}"
            self._highest_round, self._digest = max(self._highest_round, entry.round), entry.digest
        elif isinstance(entry, records.DiskLost) and entry.is_time_lost:
            self._highest_round = -1
        elif isinstance(entry, records.DiskLost) and entry.offset_free_round is not None:
            self._highest_round = min(self._highest_round, entry.offset_free_round)


class _IngestCheck:
    """P4: the local model has learned each acknowledged row once, after any restart.

    The learned rows' count and checksum move with the model's state through checkpoints.
    """

    def __init__(self) -> None:
        # By producer. Element i is the number of new rows in the sequences below i.
        self._new_row_counts: defaultdict[int, list[int]] = defaultdict(lambda: [0])
        self._acknowledged_counts: Counter[int] = Counter()  # of batches, by producer
        self._max_distinct_count = self._requested_minimum = 0
        self._learned: tuple[int, int] | None = None  # None without a recording learner.
        self._learned_by_digest: dict[int, tuple[int, int]] = {}
        self._checksums_by_count: dict[int, int] = {}
        self._resent_row_count = self._lost_id_count = 0
        self._unstored: records.BatchNotStored | None = None  # until it is sent again
        self._counts_by_image: dict[int | None, Counter[int]] = {None: Counter()}

    def check_entry(self, entry: Entry) -> Iterator[str]:
        match entry:
            case records.BatchSent():
                counts, self._unstored = self._new_row_counts[entry.producer], None
                if entry.sequence == len(counts) - 1:
                    counts.append(counts[-1] + entry.row_count * (entry.is_new is True))
                    self._max_distinct_count += entry.row_count * (entry.is_new is not False)
                    self._resent_row_count += entry.row_count * (entry.is_new is False)
            case records.RowsLearned() if self._learned is not None:
                count = self._learned[0] + entry.row_count
                self._learned = count, self._learned[1] + entry.checksum
                checksum = self._checksums_by_count.setdefault(count, self._learned[1])
                if checksum != self._learned[1]:
                    yield f"the local model's first {count} rows differ after a restart"
            case records.BatchAcknowledged():
                if entry.sequence >= self._acknowledged_counts[entry.producer]:
                    self._acknowledged_counts[entry.producer] = entry.sequence + 1
                yield from self._check_learned_count(self._count_acknowledged_rows())
            case records.StatusRequested():
                self._requested_minimum = self._count_acknowledged_rows()
            case records.StatusReceived(status=status):
                count = status.transaction_count + status.fraud_report_count
                yield from self._check_count("the status's", count, self._requested_minimum)
                yield from self._check_learned_count(self._requested_minimum)
            case records.PositionReported():
                if entry.next_sequence < (count := self._acknowledged_counts[entry.producer]):
                    yield f"next_sequence is {entry.next_sequence} after {count} acknowledgements"
                refused = self._unstored
                if (
                    refused
                    and entry.producer == refused.producer
                    and entry.next_sequence > refused.sequence
                ):
                    yield f"sequence {refused.sequence} was recovered after its refusal"
            case records.BatchNotStored():
                self._unstored = entry
            case records.IdsDamaged():
                self._lost_id_count += entry.max_id_count
            case records.BatchRefused():
                yield f"a correct batch was refused: {entry.cause}"
            case records.LocalModelSaved() if self._learned is not None:
                self._learned_by_digest[entry.digest] = self._learned
            case records.LocalModelLoaded():
                self._learned = self._learned_by_digest.get(entry.digest, (0, 0))
            case records.ImageSaved():
                self._counts_by_image[entry.image_id] = self._acknowledged_counts.copy()
            case records.DiskLost():
                self._acknowledged_counts = self._counts_by_image[entry.image_id].copy()
                self._checksums_by_count.clear()
                self._unstored = None

    def _count_acknowledged_rows(self) -> int:
        counts = self._acknowledged_counts.items()
        return sum(self._new_row_counts[producer][count] for producer, count in counts)

    def _check_learned_count(self, minimum: int) -> Iterator[str]:
        if self._learned is not None:
            yield from self._check_count("the local model's", self._learned[0], minimum)

    def _check_count(self, owner: str, count: int, minimum: int) -> Iterator[str]:
        maximum = self._max_distinct_count + min(self._resent_row_count, self._lost_id_count)
        if not minimum <= count <= maximum:
            yield f"{owner} row count is {count}, with {minimum} acknowledged and {maximum} sent"


class ContentReturn(NamedTuple):
    """Content went from `old` as far as `farthest`, and came back."""

    old: records.SnapshotServed
    farthest: records.SnapshotServed


def center_logits(snapshot: records.SnapshotServed) -> NDArray[np.float64]:
    """Return the point whose Euclidean distances are those of MAX_RETURN_RATIO."""
    logits = np.array(snapshot.logits)
    return np.asarray((logits - logits.sum() / len(logits)) / math.sqrt(len(logits)))


class ContentHistory:
    """Finds returns to an earlier snapshot, in one step or in many."""

    def __init__(self) -> None:
        self._snapshots: list[records.SnapshotServed] = []
        # Row i is that of `_snapshots[i]`. Old rows are dropped in bulk, to save copies.
        self._points = self._differences = np.zeros((0, 0))
        self._max_distances = np.zeros(2 * SNAPSHOT_HISTORY_LENGTH)  # of any later snapshot
        self._max_offsets = np.zeros(2 * SNAPSHOT_HISTORY_LENGTH, int)  # to that snapshot

    def add_snapshot(self, snapshot: records.SnapshotServed) -> ContentReturn | None:
        """`snapshot` differs from the previous one. Return the longest return that it makes."""
        point = center_logits(snapshot)
        if not self._snapshots:
            self._points, self._differences = np.empty((2, len(self._max_offsets), len(point)))
        elif len(self._snapshots) == len(self._points):
            del self._snapshots[:SNAPSHOT_HISTORY_LENGTH]
            for values in self._points, self._max_distances, self._max_offsets:
                values[:SNAPSHOT_HISTORY_LENGTH] = values[SNAPSHOT_HISTORY_LENGTH:]
        count = len(self._snapshots)
        kept = slice(max(0, count - SNAPSHOT_HISTORY_LENGTH), count)
        points, snapshots = self._points[kept], self._snapshots[kept]
        max_distances, max_offsets = self._max_distances[kept], self._max_offsets[kept]
        differences = np.subtract(points, point, self._differences[: len(points)])
        distances, result = np.sqrt(np.einsum("ij,ij->i", differences, differences)), None
        is_return = distances < MAX_RETURN_RATIO * max_distances
        is_return &= (distances == 0) | (max_distances > MIN_RETURN_DISTANCE)
        for index in sorted(np.flatnonzero(is_return), key=lambda item: -max_distances[item]):
            old, offset = snapshots[index], max_offsets[index]
            logits = (points[index + offset] - points[index]) * math.sqrt(len(point))
            if old.logits == snapshot.logits:
                is_rollback = np.abs(logits).max() > MIN_EXACT_RETURN_LOGITS
            else:
                is_rollback = max_distances[index] > MIN_RETURN_DISTANCE and (
                    np.median(np.abs(logits - np.median(logits))) > MIN_MEDIAN_RETURN_LOGITS
                )
            if is_rollback:
                result = ContentReturn(old, snapshots[index + offset])
                break
        indexes = np.flatnonzero(distances > max_distances)
        max_distances[indexes], max_offsets[indexes] = distances[indexes], len(points) - indexes
        self._snapshots.append(snapshot)
        self._points[count], self._max_distances[count], self._max_offsets[count] = point, 0, 0
        return result


class _SnapshotCheck:
    """P5: served snapshots never go back, in number or in content."""

    def __init__(self) -> None:
        self._last = records.SnapshotServed(0.0, -1, ())
        self._is_serving = False
        self._history = ContentHistory()
        self._stored_digests: deque[int] = deque(maxlen=SNAPSHOT_HISTORY_LENGTH)

    def check_entry(self, entry: Entry) -> Iterator[str]:
        match entry:
            case records.SnapshotServed():
                last, self._last, self._is_serving = self._last, entry, True
                if entry.round < last.round:
                    yield f"the snapshot round fell from {last.round} to {entry.round}"
                elif entry.logits != last.logits:
                    if entry.round == last.round:
                        yield f"two different snapshots were served as round {entry.round}"
                    if found := self._history.add_snapshot(entry):
                        yield describe_return(entry, found)
            case records.SnapshotStored():
                self._stored_digests.append(entry.digest)
            case records.SnapshotLoaded(digest=digest):
                if digest in self._stored_digests and digest != self._stored_digests[-1]:
                    yield "a restart goes back to a stored snapshot that was replaced"
                self._stored_digests.append(digest)
            case records.SnapshotRefused() if self._is_serving:
                yield f"the snapshot of round {self._last.round} was withdrawn"
            case records.ProcessStarted():
                self._is_serving = False
            case records.DiskLost():
                self._stored_digests.clear()  # It may load an old snapshot, but not serve it.
                if entry.may_lose_model:
                    self._history = ContentHistory()
                if entry.is_time_lost or entry.may_lose_round:
                    self._last = records.SnapshotServed(0.0, -1, ())
                elif entry.offset_free_round is not None:
                    min_round = min(self._last.round, entry.offset_free_round)
                    self._last = msgspec.structs.replace(self._last, round=min_round)


def describe_return(snapshot: records.SnapshotServed, found: ContentReturn) -> str:
    distance = np.linalg.norm(center_logits(found.farthest) - center_logits(found.old))
    return (
        f"round {snapshot.round} goes back by {distance:.2g} from the content of round "
        f"{found.farthest.round} to that of round {found.old.round}"
    )


class MemberChecker:
    """Round 0 of the run starts at `origin_s`."""

    def __init__(self, slot: int, origin_s: float, round_interval_s: float) -> None:
        self._slot, self._origin_s, self._round_interval_s = slot, origin_s, round_interval_s
        self._leaks = _LeakCheck()
        self._checks = (
            ("P1", self._leaks.check_entry),
            ("P1", _WindowCheck().check_entry),
            ("P2", _SpendCheck().check_entry),
            ("P3", _ReleaseCheck().check_entry),
            ("P4", _IngestCheck().check_entry),
            ("P5", _SnapshotCheck().check_entry),
        )
        self._violations: list[Violation] = []

    def add_entry(self, entry: Entry) -> None:
        for promise, check_entry in self._checks:
            for message in check_entry(entry):
                self.add_violation(promise, entry.time_s, message)

    def add_violation(self, promise: str, time_s: float, message: str) -> None:
        if sum(item.promise == promise for item in self._violations) < MAX_STORED_VIOLATION_COUNT:
            self._violations.append(self._create_violation(promise, time_s, message))

    def find_violations(self) -> list[Violation]:
        """Return the first few violations of each promise in the entries so far."""
        repeats = self._leaks.find_repeated_ids()
        return self._violations + [self._create_violation("P1", *repeat) for repeat in repeats]

    def count_checked_ids(self) -> int:
        return sum(len(entry.label_codes) for entry in self._leaks.shared_entries)

    def _create_violation(self, promise: str, time_s: float, message: str) -> Violation:
        round_index = round((time_s - self._origin_s) / self._round_interval_s)
        return Violation(promise, round_index, self._slot, message)
