"""Reduces the records of some members, on their own host, to about 20 kB for each."""

import lzma
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from meshwell.paths import is_present
from meshwell_testbed import records
from meshwell_testbed.bench.figures import MemberCosts, summarize_costs
from meshwell_testbed.bench.settings import BenchSettings, Run, load_run
from meshwell_testbed.checker import MemberChecker, Violation
from meshwell_testbed.cluster import ClusterError
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.evaluation import ModelMeasures, create_holdout, measure_models
from meshwell_testbed.evaluation.measures import sketch_models
from meshwell_testbed.evaluation.members import compute_alone_loss
from meshwell_testbed.faults import find_disconnected_members
from meshwell_testbed.row_tally import RowTally

_get_workload = cache(BenchSettings.create_workload)


class MemberSummary(msgspec.Struct, frozen=True):
    violations: list[Violation]
    costs: MemberCosts
    row_counts: dict[str, int]
    epsilon_spent: float
    release_count: int
    checked_id_count: int
    scores: records.HoldoutScored | None
    alone_loss: float | None  # Training alone has prompt labels, so with a label delay it is None.


class RoundSummary(msgspec.Struct, frozen=True):
    """The snapshots of `slots` in one measured round."""

    slots: list[int]
    measures: ModelMeasures
    sketches: bytes  # Empty if the summary has every member, which makes `measures` exact.


class RecordSummary(msgspec.Struct, frozen=True):
    genesis_time_s: float  # It identifies the run.
    members: dict[int, MemberSummary]  # by slot
    rounds: dict[int, RoundSummary]
    format: Literal["meshwell-run-summary/1"] = "meshwell-run-summary/1"


def summarize_record(record_directory: Path, slots: Sequence[int] | None = None) -> RecordSummary:
    """Check and measure the members of `slots`, or all that have a directory."""
    run = load_run(record_directory)
    paths = [record_directory / member_id for member_id in run.member_ids]
    slots = slots or [slot for slot, path in enumerate(paths) if is_present(path)]
    if not slots:
        raise ClusterError(f"{record_directory} contains no member's record")
    with ProcessPoolExecutor(min(len(slots), count_usable_cores()), get_context("spawn")) as pool:
        summaries = pool.map(partial(_summarize_member, run), slots, [paths[i] for i in slots])
        members = dict(zip(slots, summaries, strict=True))
    plan = run.settings.create_plan()
    disconnected_slots = find_disconnected_members(plan.faults)
    directories = {slot: paths[slot] for slot in slots if slot not in disconnected_slots}
    rounds = {
        round_number: summary
        for round_number in plan.measured_rounds
        if (summary := _summarize_round(run, directories, round_number, len(slots) < len(paths)))
    }
    return RecordSummary(run.genesis_time_s, members, rounds)


def save_summary(summary: RecordSummary, path: Path) -> None:
    path.write_bytes(lzma.compress(msgspec.msgpack.encode(summary)))


def load_summary(path: Path) -> RecordSummary:
    try:
        return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=RecordSummary)
    except (lzma.LZMAError, msgspec.DecodeError) as error:
        raise ClusterError(f"{path} is not a summary from `bench host`: {error}") from error


def _summarize_member(run: Run, slot: int, directory: Path) -> MemberSummary:
    settings, entries, tally = run.settings, records.read_entries(directory), RowTally()
    checker = MemberChecker(slot, run.genesis_time_s, settings.schedule.round_interval_s)
    for entry in entries:
        checker.add_entry(entry)
        tally.add_entry(entry)
    statuses = [entry for entry in entries if isinstance(entry, records.StatusReceived)]
    scores = [entry for entry in entries if isinstance(entry, records.HoldoutScored)]
    end_time_s = run.get_round_time(settings.round_count)
    if not statuses or statuses[-1].time_s < end_time_s or not scores:
        checker.add_violation("P4", end_time_s, "no status or no score after the last batch")
    alone_loss = None
    if not settings.label_delay_s:
        alone_loss = compute_alone_loss(_get_workload(settings), slot, [settings.round_count])
    return MemberSummary(
        checker.find_violations(),
        summarize_costs(entries),
        dict(tally.counts),
        max((entry.status.epsilon_spent for entry in statuses), default=0.0),
        Counter(map(type, entries))[records.ReleaseSent],
        checker.count_checked_ids(),
        scores[-1] if scores else None,
        alone_loss,
    )


def _summarize_round(
    run: Run, directories: Mapping[int, Path], round_number: int, is_sketched: bool
) -> RoundSummary | None:
    paths = {slot: records.get_snapshot_path(d, round_number) for slot, d in directories.items()}
    if not (slots := [slot for slot, path in paths.items() if is_present(path)]):
        return None
    models = np.array([np.load(paths[slot]) for slot in slots])
    holdout = create_holdout(_get_workload(run.settings), round_number)
    sketches = sketch_models(models, holdout.indexes) if is_sketched else b""
    return RoundSummary(slots, measure_models(models, holdout), sketches)
