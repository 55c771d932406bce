"""A member's producer: sends its stream in order, and resends whatever the learner lacks."""

from array import array
from collections.abc import Sequence
from functools import partial

from meshwell.core import BatchRequest, BatchResult, Learner, Outcome
from meshwell.features import EncodedBatch, RowEncoder
from meshwell.testbed.simulation.checkers import CANARY, Checkers
from meshwell.testbed.workload import RowSource

PRODUCER_ID = f"{CANARY}-producer"
MAX_BATCHES_PER_TICK = 8


class SharedStream:
    """The stream of a few members, whose newest round is generated and encoded in one call."""

    def __init__(self, slots: Sequence[int], workload: RowSource, encoder: RowEncoder) -> None:
        self._slots, self._workload, self._encoder = slots, workload, encoder
        self._round_index = -1
        self._batches: dict[int, EncodedBatch] = {}

    def has_rows(self, slot: int, round_index: int) -> bool:
        return bool(self._workload.count_rows(round_index)[slot])

    def get_batch(self, slot: int, round_index: int) -> EncodedBatch:
        if round_index > self._round_index:
            batches = self._workload.encode_round(round_index, self._slots, self._encoder)
            self._round_index = round_index
            self._batches = dict(zip(self._slots, batches, strict=True))
        if round_index == self._round_index:
            return self._batches[slot]
        return self._workload.encode_round(round_index, [slot], self._encoder)[0]


class Producer:
    """One batch is in flight at a time.

    After a restart of its learner, the producer of an even slot continues from its own sequence,
    and that of an odd slot from the position that the learner reports, as a queue consumer does.
    """

    def __init__(self, slot: int, stream: SharedStream, checkers: Checkers) -> None:
        self._slot = slot
        self._stream = stream
        self._checkers = checkers
        self._stream_rounds = array("q")  # By sequence.
        self._next_sequence = 0
        self._sent_count = 0  # The sequences below this have been sent at least once.
        self._local_only_count = 0  # The sequences below this are resent as local-only.
        self._is_in_flight = self._was_stalled = False
        self._remaining_batch_count = 0

    @property
    def backlog_count(self) -> int:
        return len(self._stream_rounds) - self._next_sequence

    def add_stream_round(self, round_index: int) -> None:
        if self._stream.has_rows(self._slot, round_index):
            self._stream_rounds.append(round_index)

    def start_tick(self, is_stalled: bool) -> None:
        batch_count = self.backlog_count if self._was_stalled else MAX_BATCHES_PER_TICK
        self._remaining_batch_count = 0 if is_stalled else batch_count
        self._was_stalled = is_stalled

    def connect_learner(self, learner: Learner) -> None:
        self._is_in_flight = False
        if self._slot % 2:
            self._next_sequence = learner.get_producer(PRODUCER_ID).next_sequence

    def send_request(self, learner: Learner) -> bool:
        """Send the next request if there is one to send in this tick, and return whether it did."""
        if self._is_in_flight or not self.backlog_count or not self._remaining_batch_count:
            return False
        self._is_in_flight = True
        self._remaining_batch_count -= 1
        sequence = self._next_sequence
        if sequence >= self._sent_count and learner.get_producer(PRODUCER_ID).is_fenced:
            # The operator's duty: remove the fence once the producer has nothing left to resend.
            learner.remove_fence(PRODUCER_ID, self._finish_request)
            return True
        self._sent_count = max(self._sent_count, sequence + 1)
        batch = self._stream.get_batch(self._slot, self._stream_rounds[sequence])
        batch = self._checkers.observe_submission(sequence, batch)
        is_local_only = sequence < self._local_only_count
        request = BatchRequest(PRODUCER_ID, sequence, f"{CANARY}-{sequence}", batch, is_local_only)
        learner.submit_batch(request, partial(self._finish_batch, sequence))
        return True

    def _finish_request(self, result: BatchResult) -> None:
        self._is_in_flight = False
        if result.outcome in (Outcome.OVERLOADED, Outcome.STORAGE_FAILED):
            self._remaining_batch_count = 0

    def _finish_batch(self, sequence: int, result: BatchResult) -> None:
        self._finish_request(result)
        self._checkers.observe_result(sequence, result)
        if result.outcome in (Outcome.ACCEPTED, Outcome.DUPLICATE):
            self._next_sequence = sequence + 1
        elif result.outcome in (Outcome.SEQUENCE_GAP, Outcome.SEQUENCE_EXPIRED):
            self._next_sequence = result.next_sequence
            if sequence + 1 < self._sent_count:
                # A second loss during a resend. This gap understates what had been sent, and only
                # the producer knows that. A first loss is left to the learner's fence.
                self._local_only_count = self._sent_count
