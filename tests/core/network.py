"""A few learners on the simulator's network, whose clocks, real stores and rows a test controls."""

import random
import shutil

import numpy as np
from msgspec.structs import astuple

from meshwell.config import Alliance, RosterEntry, ShareDelays
from meshwell.core import BatchRequest, Instant, Learner, LearnerSettings, LearnerStore, WriteQueue
from meshwell.core.report_join import RANDOM_INSTANT
from meshwell.features import BENCHMARK_FEATURES, EncodedBatch
from meshwell.gossip import decode_frame
from meshwell.learning import ScheduleSettings
from meshwell.privacy import calibrate_noise_multiplier
from meshwell.storage import LocalFileSystem, StorageError
from meshwell_testbed.member_keys import derive_certificates, derive_private_key
from meshwell_testbed.simulation import SimulationSettings
from meshwell_testbed.simulation.network import NetworkInterface

GENESIS_TIME_S = 1.8e9
ROUND_INTERVAL_S = 0.2
DELAY_S = 3.0
TICKS_PER_ROUND = 100  # enough to deliver every message in the round in which it is sent


class SeededSource:
    def __init__(self, seed):
        self._rng = np.random.default_rng(seed)

    def fill_bytes(self, buffer):
        memoryview(buffer)[:] = self._rng.bytes(len(buffer))


def create_batch(seed, row_count=20):
    rng = np.random.default_rng(seed)
    sizes = np.array(BENCHMARK_FEATURES.field_sizes)
    indexes = rng.integers(0, sizes, (row_count, len(sizes))) + np.cumsum(sizes) - sizes
    return EncodedBatch(indexes.astype(np.uint16), (rng.random(row_count) < 0.1).astype(np.uint8))


def supply_transactions(join):
    """Make each search of `join` find a report's own features, unless the store has its id."""

    def start_search(reports):
        search, rows = start_store_search(reports), join.create_rows(reports, 0.0)
        rows["day"] = max(join._first_day, GENESIS_TIME_S // 86_400 - 1)
        rows["time_s"] = np.frombuffer(reports.transaction_times)
        rows["instant_index"] = RANDOM_INSTANT
        search.add_newer_rows(rows[rows["indexes"].any(axis=1)])
        return search

    start_store_search, join.start_search = join.start_search, start_search


class Network:
    """With `has_transactions`, a report with features finds a stored transaction that admits it.

    The scheduler's own rules for reports are then all that protects them.
    """

    def __init__(self, directory, member_count, has_transactions=True):
        self._has_transactions = has_transactions
        self.directory = directory
        self.alliance = Alliance(
            alliance_id="0" * 32,
            version=1,
            genesis_time_s=GENESIS_TIME_S,
            features=BENCHMARK_FEATURES,
            schedule=ScheduleSettings(),
            members=tuple(
                RosterEntry(
                    slot=slot,
                    id=f"member-{slot}",
                    address=f"127.0.0.1:{slot + 1}",
                    declared_rate=100.0,
                    certificates=derive_certificates(f"member-{slot}"),
                    noise_multiplier=calibrate_noise_multiplier(4, 1e-9),
                )
                for slot in range(member_count)
            ),
        )
        self.time_s = 0.0
        self.learners, self.stores, self._tick = {}, {}, 0
        settings, rng = SimulationSettings(ticks_per_round=TICKS_PER_ROUND), random.Random(0)
        self._interfaces = [NetworkInterface(slot, settings, rng) for slot in range(member_count)]
        self.failing_queues, self.stalled_queues = set(), set()  # of (slot, queue)
        self.releases = {slot: [] for slot in range(member_count)}
        self.shared_rows = []  # the id and label of each row that entered any mechanism
        self.wall_errors_s = {}  # by slot
        self._start_count, self._is_machine_on = 0, [True] * member_count
        for slot in range(member_count):
            self.start_learner(slot)

    @property
    def now(self):
        return Instant(self.time_s, GENESIS_TIME_S + self.time_s)

    def read_clock(self, slot):
        return Instant(self.time_s, self.now.wall_s + self.wall_errors_s.get(slot, 0))

    def create_settings(
        self, slot, epsilon_cap=4.0, noise_multiplier=None, delay_s=DELAY_S, **fields
    ):
        fields["share_delay_s"] = ShareDelays(delay_s, delay_s, delay_s)
        fields["private_key"] = derive_private_key(f"member-{slot}")
        return LearnerSettings(f"member-{slot}", epsilon_cap, 1e-9, noise_multiplier, **fields)

    def create_rows(self, ids, offsets_s=0.0, label=0):
        """Return rows whose times are `offsets_s` after the present."""
        ids = np.array(ids, np.uint64)
        times = np.full(len(ids), self.now.wall_s) + offsets_s
        labels = np.full(len(ids), label, np.uint8)
        return EncodedBatch(create_batch(0, len(ids)).indexes, labels, ids, times)

    def send_rows(self, rows, producer_id="producer", slot=0, **options):
        """Return the numbers of scheduled, late, fenced and duplicate rows."""
        sequence = self.learners[slot].get_producer(producer_id).next_sequence
        return astuple(self.submit_batch(slot, sequence, rows, producer_id, **options))[3:7]

    def start_learner(self, slot, directory=None, **settings):
        self._start_count += 1
        directory = directory or self.directory / str(slot)
        store = self.stores[slot] = LearnerStore(LocalFileSystem(), directory / "data")
        learner_settings = self.create_settings(slot, **settings)
        store.detect_disk_loss(directory / "started", learner_settings, self.now.wall_s)
        shared_rows, stored = self.shared_rows, store.recover_state()
        self.learners[slot] = Learner(
            learner_settings,
            self.alliance,
            stored,
            SeededSource(self._start_count),
            self.read_clock(slot),
            on_rows_shared=lambda ids, labels: shared_rows.extend(
                zip(ids.tolist(), labels.tolist(), strict=True)
            ),
        )
        if self._has_transactions:
            supply_transactions(self.learners[slot]._logged.join)
        store.repair_marker()
        return self.learners[slot]

    def kill_learner(self, slot, is_machine_on=True):
        self._is_machine_on[slot] = is_machine_on
        self.stores.pop(slot).close()
        del self.learners[slot]
        self._interfaces[slot].drop_connections(is_machine_on)
        self._deliver_messages()

    def restart_learner(self, slot, **settings):
        self.kill_learner(slot)
        return self.start_learner(slot, **settings)

    def copy_disk(self, slot):
        return shutil.copytree(self.directory / str(slot), self.directory / f"{slot}-copy")

    def replace_disk(self, slot, copy=None, **settings):
        self.kill_learner(slot)
        shutil.rmtree(self.directory / str(slot))
        if copy is not None:
            shutil.copytree(copy, self.directory / str(slot))
        return self.start_learner(slot, **settings)

    def execute_writes(self, slot):
        queues = [*WriteQueue, WriteQueue.BATCH_LOG, WriteQueue.LOOKUPS]
        for queue in queues:
            while (slot, queue) not in self.stalled_queues and (
                write := self.learners[slot].take_write(queue)
            ):
                self.learners[slot].complete_write(write, self._execute_write(slot, write))
                if write.is_search:  # It can release a batch, whose write can start a lookup.
                    queues += WriteQueue

    def _execute_write(self, slot, write):
        if (slot, write.queue) in self.failing_queues:
            return StorageError("the disk is full")
        try:
            self.stores[slot].execute_write(write)
        except StorageError as error:
            return error
        return None

    def submit_batch(self, slot, sequence, batch, producer_id="producer", is_local_only=False):
        results = []
        request = BatchRequest(producer_id, sequence, str(sequence), batch, is_local_only)
        self.learners[slot].submit_batch(request, results.append)
        self.execute_writes(slot)
        (result,) = results
        return result

    def run_rounds(self, round_count):
        for _ in range(round_count):
            self.time_s += ROUND_INTERVAL_S
            self._tick += TICKS_PER_ROUND
            for slot in self.learners:
                self._run_round(slot)

    def _run_round(self, slot):
        output = self._interfaces[slot].run_round(self.learners[slot], self.read_clock(slot))
        self.releases[slot] += filter(
            None, (decode_frame(data).release for _, data in output.frames)
        )
        self._deliver_messages()
        self.execute_writes(slot)

    def _deliver_messages(self):
        while messages := [m for item in self._interfaces for m in item.take_sent_messages()]:
            self._tick += 1
            for message in messages:
                self._interfaces[message.target].enqueue_message(message)
            for slot, interface in enumerate(self._interfaces):
                interface.start_tick(self._tick)
                if slot in self.learners:
                    interface.handle_messages(self.learners[slot])
                else:
                    interface.discard_messages(self._is_machine_on[slot])
