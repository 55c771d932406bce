"""The demo's live terminal view, closing summary and report."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from rich.console import Group
from rich.panel import Panel
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from meshwell_testbed.demo.run import (
    LABEL_DELAY_S,
    ROUND_INTERVAL_S,
    DemoProgress,
    DemoResult,
    Sample,
)
from meshwell_testbed.evaluation import Accuracy, summarize_evaluations
from meshwell_testbed.report import Plot, Report, create_accuracy_plots

SPARKLINE_BLOCKS = "▁▂▃▄▅▆▇█"
SPARKLINE_WIDTH = 27
MIN_ON_TIME_SHARE = 0.9


@dataclass(frozen=True)
class _Series:
    label: str
    text: str
    values: Sequence[float] = ()
    maximum: float | None = None


def _get_spend(sample: Sample) -> float:
    return float(max(status["epsilon_spent"] for status in sample.statuses.values()))


def _get_min_reachable_count(sample: Sample) -> int:
    return int(min(status["reachable_member_count"] for status in sample.statuses.values()))


def _compute_rate(samples: Sequence[Sample], get_count: Callable[..., int]) -> float:
    """Return a counter's mean increase per learner and second between the last two samples."""
    if len(samples) < 2:
        return 0.0
    previous, latest = samples[-2:]
    increases = [
        max(0, get_count(status) - get_count(previous.statuses.get(index, status)))
        for index, status in latest.statuses.items()
    ]
    return float(np.mean(increases)) / ((latest.round - previous.round) * ROUND_INTERVAL_S)


def _list_series(progress: DemoProgress) -> list[_Series]:
    samples, settings = progress.samples, progress.settings
    accuracies = [summarize_evaluations([sample.evaluation]) for sample in samples]
    evaluation, accuracy = samples[-1].evaluation, accuracies[-1]
    ingest_rate = _compute_rate(samples, lambda status: status["transaction_count"])
    report_rate = _compute_rate(samples, lambda status: status["fraud_report_count"])
    sent_rate = _compute_rate(samples, lambda status: status["transport"]["sent_bytes"])
    return [
        _Series(
            "Loss, shared model",
            f"{np.median(evaluation.losses):.5f}  gain {accuracy.gain_share_median:z4.0%}",
            [item.gain_share_median for item in accuracies],
            1.0,
        ),
        _Series(
            "Loss, training alone",
            f"{evaluation.alone_losses.min():.5f}  gain {accuracy.gain_share_alone:z4.0%}",
            [item.gain_share_alone for item in accuracies],
            1.0,
        ),
        _Series(
            "Disagreement",
            f"{accuracy.disagreement_max:.3f} logits",
            [item.disagreement_max for item in accuracies],
        ),
        _Series(
            "Privacy spend",
            f"epsilon {_get_spend(samples[-1]):.2f} of {settings.epsilon:g}",
            list(map(_get_spend, samples)),
            settings.epsilon,
        ),
        _Series(
            "Reachable, at least",
            f"{_get_min_reachable_count(samples[-1])} of {settings.member_count} members",
            list(map(_get_min_reachable_count, samples)),
            settings.member_count,
        ),
        _Series("Ingest per learner", f"{ingest_rate:,.0f} transactions/s"),
        _Series("Reports per learner", f"{report_rate:,.1f} fraud reports/s"),
        _Series("Traffic per learner", f"{sent_rate / 1_000:,.0f} kB/s sent"),
    ]


def _draw_sparkline(series: _Series, progress: DemoProgress) -> str:
    """Draw from 0 to the series' maximum, on a time axis that spans the whole run."""
    if not series.values:
        return ""
    rounds = [sample.round for sample in progress.samples]
    grid = np.linspace(0, progress.settings.round_count, SPARKLINE_WIDTH + 1)[1:]
    values = np.interp(grid[grid <= rounds[-1]], rounds, series.values)
    fractions = np.clip(values / (series.maximum or max(series.values) or 1), 0, 1)
    return "".join(SPARKLINE_BLOCKS[round(7 * fraction)] for fraction in fractions)


def render_progress(progress: DemoProgress) -> Panel:
    round_number, round_count = progress.samples[-1].round, progress.settings.round_count
    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold")
    table.add_column(min_width=21)
    table.add_column(style="cyan", no_wrap=True)
    bar = ProgressBar(round_count, round_number, width=SPARKLINE_WIDTH)
    table.add_row("Round", f"{round_number} of {round_count}", bar)
    for series in _list_series(progress):
        table.add_row(series.label, series.text, _draw_sparkline(series, progress))
    member = progress.example_member
    notes = Text(
        "\nGain: 0% is the base rate, 100% is pooling all rows without privacy.\n"
        f"Status page: {member.api_url}/\nIts token:   {member.tokens.monitor}",
        style="dim",
    )
    events = (Text(f"Round {item.round}: {item.description}", "yellow") for item in progress.events)
    title = f"Meshwell: {progress.settings.member_count} learner processes, no server"
    return Panel(Group(table, notes, *events), title=title, expand=False)


def format_progress(progress: DemoProgress) -> str:
    """Return the live view as one line, for output that is not a terminal."""
    values = (f"{item.label}: {' '.join(item.text.split())}" for item in _list_series(progress))
    return "; ".join([f"Round {progress.samples[-1].round}", *values])


def count_mismatched_members(result: DemoResult) -> int:
    statuses = result.final_sample.statuses
    return sum(
        statuses[index]["transaction_count"] != row_count
        for index, row_count in enumerate(result.sent_row_counts)
    )


def _find_overtaking_round(result: DemoResult) -> int:
    round_number = result.final_sample.round
    for sample in reversed(result.progress.samples):
        if np.median(sample.evaluation.losses) >= sample.evaluation.alone_losses.min():
            break
        round_number = sample.round
    return round_number


def _describe_verdict(result: DemoResult, accuracy: Accuracy) -> str:
    if accuracy.gain_share_median > accuracy.gain_share_alone:
        return f"The network beat training alone, from round {_find_overtaking_round(result)} on."
    settings, sample = result.progress.settings, result.final_sample
    counters = [status["transport"] for status in sample.statuses.values()]
    due_count = sum(item["round_count"] + item["skipped_round_count"] for item in counters)
    on_time_share = sum(item["on_time_round_count"] for item in counters) / due_count
    reachable_count = _get_min_reachable_count(sample)
    if on_time_share < MIN_ON_TIME_SHARE or 2 * reachable_count < settings.member_count:
        return (
            "The network did not beat training alone, and this machine did not keep up with it: "
            f"{on_time_share:.0%} of the rounds were on time, and one learner ended up reaching "
            f"{reachable_count} of {settings.member_count} members. Stop other programs, "
            "or lower --members."
        )
    return (
        f"The network did not beat training alone: {settings.member_count} members are too few to "
        f"average out the privacy noise in {settings.round_count} rounds. A machine with more idle "
        "cores fits more members, and `meshwell simulate --members 600` runs a large alliance "
        "without needing real time."
    )


def describe_result(result: DemoResult) -> list[str]:
    settings, sample = result.progress.settings, result.final_sample
    accuracy = summarize_evaluations([sample.evaluation])
    mismatch_count = count_mismatched_members(result)
    return [
        f"{settings.member_count} learners were sent {sum(result.sent_row_counts):,} transactions "
        f"without labels in {settings.round_count} rounds, and each fraud's report about "
        f"{LABEL_DELAY_S:g} s later, with one crash and one partition. "
        + (
            f"{mismatch_count} of them hold a different number of transactions than was sent."
            if mismatch_count
            else "Every learner holds exactly the number that was sent to it."
        ),
        f"The shared model reached {accuracy.gain_share_median:.0%} of the gain from pooling all "
        f"rows without privacy (worst 1% of members: {accuracy.gain_share_p1:.0%}). The median "
        f"member alone, without noise or label delay, reached {accuracy.gain_share_alone:.0%}.",
        f"The largest disagreement is {accuracy.disagreement_max:.3f} logits. The largest privacy "
        f"spend is epsilon {_get_spend(sample):.3f}, under a cap of {settings.epsilon:g}.",
        _describe_verdict(result, accuracy),
    ]


def create_report(result: DemoResult) -> Report:
    progress = result.progress
    samples = [*progress.samples, result.final_sample]
    rounds = [sample.round for sample in samples]
    events = {event.name: event.round for event in progress.events}
    accuracy = summarize_evaluations([result.final_sample.evaluation])
    spend_lines = {
        "largest spend": (rounds, list(map(_get_spend, samples))),
        "cap": (rounds, [progress.settings.epsilon] * len(rounds)),
    }
    plots = [
        *create_accuracy_plots([sample.evaluation for sample in samples], events),
        Plot("Privacy spend", "round", "epsilon", spend_lines, y_minimum=0.0),
    ]
    figures = {name: getattr(accuracy, name) for name in accuracy.__struct_fields__}
    sample_note = "The plots use a sample of the members until the last round, which has them all."
    return Report("meshwell demo", figures, plots, [*describe_result(result), sample_note])
