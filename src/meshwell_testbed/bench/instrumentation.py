"""What a run with `--faults` changes in each forked learner process."""

import functools
import os
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from meshwell.core import Learner
from meshwell.storage import LocalFileSystem
from meshwell_testbed.bench.settings import load_run
from meshwell_testbed.cluster import ClusterMember
from meshwell_testbed.faults import DiskFault, select_faults
from meshwell_testbed.recorder import LedgerReader, Recorder, RecordingLearner
from meshwell_testbed.records import EntryWriter

Result = TypeVar("Result")


def instrument_learner(record_directory: Path, member: ClusterMember) -> Callable[..., Learner]:
    run = load_run(record_directory)
    faults = select_faults(run.settings.create_faults(), DiskFault)
    if faults := [fault for fault in faults if member.index in fault.members]:
        interval_s = run.settings.schedule.round_interval_s

        def get_delay_s() -> float:
            round_index = int((time.time() - run.genesis_time_s) // interval_s)
            return sum(fault.sync_delay_s for fault in faults if fault.is_active(round_index))

        delay_syncs(get_delay_s)
    open_file = LocalFileSystem().open_file
    ledger = LedgerReader(lambda name: closing(open_file(member.data_directory / name, "read")))
    writer = EntryWriter(record_directory / member.id)
    recorder = Recorder(writer.add_entry, time.time, ledger, run.id_stride)
    return functools.partial(RecordingLearner, recorder)


def delay_syncs(get_delay_s: Callable[[], float]) -> None:
    """Stand in for a slow device, below the product's file system calls."""

    def sync_after_delay(sync: Callable[..., Result], *arguments: object) -> Result:
        time.sleep(get_delay_s())
        return sync(*arguments)

    os.fsync = functools.partial(sync_after_delay, os.fsync)
    os.fdatasync = functools.partial(sync_after_delay, os.fdatasync)
