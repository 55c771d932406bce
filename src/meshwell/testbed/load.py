"""The open-loop load generator. Latency counts from when a request was due, not when it was sent.

Each member's rows of stream round r form one batch, due during round r at the member's own phase.
The batch's cursor is r, so a restarted generator continues after the last durable batch.
"""

import asyncio
import dataclasses
import sys
import time
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import orjson

from meshwell.client import Body, ClientError
from meshwell.testbed.cluster import ClusterMember
from meshwell.testbed.records import BATCHES, CANARY_VALUES, BatchEvent, TableWriter
from meshwell.testbed.worker_process import WorkerGroup, run_event_loop
from meshwell.testbed.workload import Columns, StandardWorkload

PRODUCER_ID = "load-generator"
MEMBERS_PER_WORKER = 75
RETRY_TIMEOUT_S = 180.0
CANARY_INTERVAL_ROUNDS = 100
OVERLOAD_FACTOR = 10
GOLDEN_RATIO = (1 + 5**0.5) / 2


@dataclasses.dataclass(frozen=True)
class LoadSettings:
    """`create_workload` must be picklable. Without `round_count`, the load runs until closed.

    The members in `overloaded_indexes` receive OVERLOAD_FACTOR times their rate.
    """

    create_workload: Callable[[], StandardWorkload]
    genesis_time_s: float
    round_count: int | None = None
    record_directory: Path | None = None
    first_round: int = 0
    has_canaries: bool = False
    overloaded_indexes: frozenset[int] = frozenset()


class LoadGenerator(WorkerGroup):
    """Starts sending on construction. The load on a member ends at its first permanent error."""

    def __init__(self, members: Sequence[ClusterMember], settings: LoadSettings) -> None:
        super().__init__(
            generate_load, members, MEMBERS_PER_WORKER, settings, has_own_sessions=True
        )


def get_phase(member_index: int) -> float:
    """Return a value in [0, 1). Any arithmetic progression of indexes covers it evenly."""
    return float(member_index * GOLDEN_RATIO % 1)


async def sleep_until(time_s: float) -> None:
    while (delay_s := time_s - time.time()) > 0:
        await asyncio.sleep(max(delay_s, 0.001))  # The event loop's timers count milliseconds.


def encode_columns(columns: Columns) -> Body:
    """Return the same bytes as the client's `encode_body`, with no Python object per value."""
    return Body(orjson.dumps(columns, option=orjson.OPT_SERIALIZE_NUMPY))


def generate_load(
    connection: Connection, members: Sequence[ClusterMember], settings: LoadSettings
) -> None:
    workload = settings.create_workload()

    async def load_members() -> None:
        await asyncio.gather(*(_MemberLoad(item, workload, settings).run() for item in members))

    run_event_loop(connection, load_members())


class _MemberLoad:
    def __init__(
        self, member: ClusterMember, workload: StandardWorkload, settings: LoadSettings
    ) -> None:
        self._member, self._workload, self._settings = member, workload, settings
        self._record: TableWriter | None = None
        if settings.record_directory is not None:
            self._record = TableWriter(settings.record_directory / member.id, BATCHES)

    async def run(self) -> None:
        try:
            await self._send_batches()
        except ClientError as error:
            print(f"the load on {self._member.id} ended: {error}", file=sys.stderr)
            self._record_event(BatchEvent.FAILED, 0)

    async def _send_batches(self) -> None:
        settings = self._settings
        await sleep_until(self._get_due_time(settings.first_round - 1))
        producer = await self._member.create_async_client().create_producer(
            PRODUCER_ID, RETRY_TIMEOUT_S
        )
        self._record_event(BatchEvent.RESUMED, producer.next_sequence)
        first_round = max(settings.first_round, int(producer.cursor or -1) + 1)
        for round_number in range(first_round, settings.round_count or sys.maxsize):
            row_count, body = self._create_batch(round_number)
            if body is None:
                continue
            due_s = self._get_due_time(round_number)
            await sleep_until(due_s)
            sequence, retry_count = producer.next_sequence, producer.retry_count
            self._record_event(BatchEvent.SENT, sequence, row_count, 0, due_s)
            await producer.send(body, str(round_number))
            retry_count = producer.retry_count - retry_count
            self._record_event(BatchEvent.ACKNOWLEDGED, sequence, row_count, retry_count, due_s)

    def _get_due_time(self, round_number: int) -> float:
        position = round_number + get_phase(self._member.index)
        return self._settings.genesis_time_s + position * self._workload.round_interval_s

    def _create_batch(self, round_number: int) -> tuple[int, Body | None]:
        index = self._member.index
        columns = self._workload.generate_member_round(index, round_number)
        if index in self._settings.overloaded_indexes:
            columns = self._add_overload_rows(columns, round_number)
        row_count = len(columns["card_id"])
        if row_count == 0:
            return 0, None
        if self._settings.has_canaries and round_number % CANARY_INTERVAL_ROUNDS == 0:
            for name, value in CANARY_VALUES.items():
                columns[name][0] = value
        return row_count, encode_columns(columns)

    def _add_overload_rows(self, columns: Columns, round_number: int) -> Columns:
        workload, index = self._workload, self._member.index
        extra_columns = workload.generate_batch(
            index,
            round_number * workload.round_interval_s,
            (OVERLOAD_FACTOR - 1) * len(columns["card_id"]),
            np.random.default_rng([workload.seed, 9, index, round_number]),
        )
        return {name: np.concatenate([columns[name], extra_columns[name]]) for name in columns}

    def _record_event(
        self,
        event: BatchEvent,
        sequence: int,
        row_count: int = 0,
        retry_count: int = 0,
        due_s: float = 0.0,
    ) -> None:
        if self._record is not None:
            self._record.append(event, sequence, row_count, retry_count, due_s, time.time())
