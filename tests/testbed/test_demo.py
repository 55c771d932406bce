import dataclasses
import io
import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import numpy as np
import psutil
import pytest
from rich.console import Console

from meshwell.node.counters import TransportCounters
from meshwell_testbed import demo
from meshwell_testbed.report import render_report


def test_demo_run_and_its_views(tmp_path):
    """One test, because parallel workers would each repeat the 40 s run for a shared fixture."""
    settings = demo.DemoSettings(member_count=6, round_count=200, seed=11)
    result = demo.run_demo(tmp_path, settings, lambda _: None)
    check_faults_took_effect(result)
    check_summary_counts_rows(result)
    check_verdict_compares_with_training_alone(result)
    check_live_view_fits_a_standard_terminal(result)


def check_faults_took_effect(result):
    events = {event.name: event.round for event in result.progress.events}
    assert list(events) == ["crash", "restart", "partition", "heal"]
    final_statuses = result.final_sample.statuses
    process_round_counts = [final_statuses[index]["transport"]["round_count"] for index in (0, 5)]
    assert process_round_counts[0] < process_round_counts[1] - events["crash"] / 2

    def is_island_heard(sample):
        return any(
            neighbor["is_mixed"] and neighbor["slot"] < 2
            for index, status in sample.statuses.items()
            for neighbor in status["neighbors"]
            if index >= 2
        )

    samples = result.progress.samples
    cut_samples = [item for item in samples if events["partition"] < item.round <= events["heal"]]
    assert not all(map(is_island_heard, cut_samples))
    assert is_island_heard(result.final_sample)


def check_summary_counts_rows(result):
    assert demo.count_mismatched_members(result) == 0
    assert "Every learner holds exactly" in render_report(demo.create_report(result))
    row_counts = [result.sent_row_counts[0] + 1, *result.sent_row_counts[1:]]
    summary = demo.describe_result(dataclasses.replace(result, sent_row_counts=row_counts))
    assert "1 of them hold a different number" in summary[0]


def check_verdict_compares_with_training_alone(result):
    evaluation = result.final_sample.evaluation
    for loss_factor, late_round_count, reach, text in [
        (0.99, 0, 6, "The network beat training alone, from round "),
        (1.01, 0, 6, "too few"),
        (1.01, 50, 6, "did not keep up"),
        (1.01, 0, 1, "did not keep up"),
    ]:
        losses = np.full_like(evaluation.losses, loss_factor * evaluation.alone_losses.min())
        counters = TransportCounters(round_count=200, on_time_round_count=200 - late_round_count)
        changes = {"transport": msgspec.structs.asdict(counters), "reachable_member_count": reach}
        sample = dataclasses.replace(
            result.final_sample,
            statuses={key: value | changes for key, value in result.final_sample.statuses.items()},
            evaluation=dataclasses.replace(evaluation, losses=losses),
        )
        assert text in demo.describe_result(dataclasses.replace(result, final_sample=sample))[-1]


def check_live_view_fits_a_standard_terminal(result):
    console = Console(file=io.StringIO(), width=80)
    console.print(demo.render_progress(result.progress))
    text = console.file.getvalue()
    assert len(text.splitlines()) <= 24
    assert "…" not in text
    assert all(label in text for label in ("Round", "alone", "Disagreement", "spend", "Traffic"))


@pytest.mark.parametrize(
    ("busy_percent", "limits", "expected_count"),
    [
        (0, {"cpu.max": "max 100000", "memory.max": "max"}, 128),
        (75, {}, 32),
        (100, {}, 16),
        (0, {"cpu.max": "150000 100000"}, 24),
        (0, {"memory.max": str(2**31)}, 25),
    ],
)
def test_size_follows_idle_cores_and_container_limits(
    tmp_path, monkeypatch, busy_percent, limits, expected_count
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    monkeypatch.setattr(psutil, "cpu_percent", lambda _: busy_percent)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=2**36))
    for name, text in limits.items():
        (tmp_path / name).write_text(f"{text}\n")
    assert demo.choose_member_count(tmp_path) == expected_count


def test_interrupted_demo_leaves_no_process_or_file(tmp_path):
    command = [sys.executable, "-m", "meshwell", "demo", "--members", "4"]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE
    ) as process:
        assert any(line.startswith(b"Round") for line in process.stdout)
        children = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.SIGTERM)
        assert process.wait(60) == 1
    assert len(children) >= 4
    _, survivors = psutil.wait_procs(children, timeout=10)
    assert [child for child in survivors if child.status() != psutil.STATUS_ZOMBIE] == []
    assert list(tmp_path.iterdir()) == []
