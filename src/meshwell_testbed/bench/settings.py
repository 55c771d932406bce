"""The settings of a benchmark run, which its record stores."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.config.files import read_json_file, write_json_file
from meshwell_testbed.assessment import RunPlan
from meshwell_testbed.faults import LinkFault, get_heal_round
from meshwell_testbed.job import JobSettings

RUN_FORMAT = "meshwell-run/2"
RUN_FILE_NAME = "run.json"
RECORD_DIRECTORY_NAME = "record"


@dataclass(frozen=True)
class BenchSettings(JobSettings):
    member_count: int = 600
    epsilon: float = DEFAULT_EPSILON_CAP
    noise_multiplier: float | None = None
    # Rows carry canaries, and the learners record their releases and the rows that they share.
    is_recording_learners: bool = False

    def create_plan(self) -> RunPlan:
        """A recorded run without a scenario may get faults from outside, within the window."""
        faults = self.create_faults()
        if self.is_recording_learners and not faults:
            faults = [self.create_fault_window().create_fault(LinkFault, members=[])]
        return RunPlan(faults, get_heal_round(faults), self.round_count)


class Run(msgspec.Struct, frozen=True):
    """`probe_rows` are JSON objects. Their scores identify a snapshot."""

    settings: BenchSettings
    genesis_time_s: float
    member_ids: tuple[str, ...]
    probe_rows: list[dict[str, float | int]]
    id_stride: int  # Recording learners list the shared ids whose hash is a multiple of it.

    def get_round_time(self, round_number: float) -> float:
        return self.genesis_time_s + round_number * self.settings.schedule.round_interval_s


def save_run(run: Run, record_directory: Path) -> None:
    record_directory.mkdir(exist_ok=True)
    write_json_file(record_directory / RUN_FILE_NAME, run, RUN_FORMAT)


def load_run(record_directory: Path) -> Run:
    return read_json_file(record_directory / RUN_FILE_NAME, Run, RUN_FORMAT)
