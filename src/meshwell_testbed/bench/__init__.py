"""The main job on real processes: prepare a run, execute it on each host, evaluate its record."""

from meshwell_testbed.bench.host import create_cluster_settings, prepare_run, run_host, run_locally
from meshwell_testbed.bench.results import evaluate_summaries
from meshwell_testbed.bench.settings import RECORD_DIRECTORY_NAME, BenchSettings, load_run
from meshwell_testbed.bench.summary import load_summary, save_summary, summarize_record

__all__ = [
    "RECORD_DIRECTORY_NAME",
    "BenchSettings",
    "create_cluster_settings",
    "evaluate_summaries",
    "load_run",
    "load_summary",
    "prepare_run",
    "run_host",
    "run_locally",
    "save_summary",
    "summarize_record",
]
