"""Prints the cost per learner in the first rounds of `meshwell bench` records, before any fault."""

import argparse
import dataclasses
import json
from pathlib import Path

from meshwell.testbed.bench.figures import compute_figures
from meshwell.testbed.bench.member_record import load_member_record
from meshwell.testbed.bench.settings import load_run

FIGURE_NAMES = ("cpu_ms_per_round", "sent_bytes_per_round", "pss_mb", "rounds_on_time")
SAMPLE_MARGIN_ROUNDS = 10


def truncate_record(record, start_s, end_s):
    """Memory is sampled only after a third of the run, and at its end. This keeps the former."""
    return dataclasses.replace(
        record,
        cpu_samples=[item for item in record.cpu_samples if item.time_s <= end_s],
        observations=[
            item for item in record.observations if start_s <= item.request_time_s <= end_s
        ],
        memory_samples=record.memory_samples[:1],
    )


def print_costs():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directories", type=Path, nargs="+")
    parser.add_argument("--rounds", type=int, default=250, help="a multiple of a sixth of each run")
    options = parser.parse_args()
    for directory in options.record_directories:
        run = load_run(directory)
        end_s = run.get_round_time(options.rounds + SAMPLE_MARGIN_ROUNDS)
        records = [
            truncate_record(load_member_record(index, directory / name), run.genesis_time_s, end_s)
            for index, name in enumerate(run.member_ids)
            if (directory / name).exists()
        ]
        figures = compute_figures(run, records)
        print(directory, json.dumps({name: figures[name] for name in FIGURE_NAMES}))


if __name__ == "__main__":
    print_costs()
