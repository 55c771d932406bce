"""A self-contained HTML report: tables, plots and notes, with no script and no outside asset."""

import base64
import io
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from html import escape
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from meshwell.errors import MeshwellError
from meshwell_testbed.evaluation import RoundEvaluation, compute_gain_shares, summarize_evaluations

_STYLE = """
body { font: 15px/1.5 system-ui, sans-serif; color: #1c2430; background: #fff;
       max-width: 72rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: break-word; }
h1 { font-size: 1.6rem; line-height: 1.2; }
h1 + p { font-weight: 600; }
table { border-collapse: collapse; margin: 1rem 0; font-variant-numeric: tabular-nums; }
th, td { padding: .25rem .9rem; border-bottom: 1px solid #dde2e8; text-align: right; }
th:first-child, td:first-child { text-align: left; padding-left: 0; }
.plots { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(28rem, 100%), 1fr)); }
dt { font-weight: 600; }
dd { margin: 0 0 .5rem; }
img { width: 100%; margin-bottom: 1rem; }
/* On a narrow screen, each row of a wide table becomes a block of labelled values. */
@media (max-width: 48rem) {
  table { width: 100%; table-layout: fixed; }
  th, td { padding-right: 0; }
  th:first-child { width: 60%; }
  .wide tr:first-child { display: none; }
  .wide tr { display: block; margin-bottom: 1rem; }
  .wide td { display: flex; justify-content: space-between; gap: 1rem; padding: .1rem 0; }
  .wide td:empty { display: none; }
  .wide td:first-child { font-weight: 600; }
  .wide td + td::before { content: attr(data-heading); text-align: left; }
}
"""


@dataclass(frozen=True)
class Plot:
    """Lines by label, each as (x values, y values). `events` marks x values with a label."""

    title: str
    x_label: str
    y_label: str
    lines: Mapping[str, tuple[ArrayLike, ArrayLike]]
    events: Mapping[str, float] = field(default_factory=dict)
    y_minimum: float | None = None
    is_x_logarithmic: bool = False


@dataclass(frozen=True)
class Table:
    headings: Sequence[str]
    rows: Sequence[Sequence[object]]


@dataclass(frozen=True)
class Report:
    title: str
    figures: Mapping[str, object]
    plots: Sequence[Plot] = ()
    notes: Sequence[str] = ()
    tables: Sequence[Table] = ()
    definitions: Mapping[str, str] = field(default_factory=dict)


def format_figure(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 1_000 else f"{value:.4g}"
    return f"{value:,}" if type(value) is int else str(value)


def create_accuracy_plots(
    evaluations: Sequence[RoundEvaluation], events: Mapping[str, float] | None = None
) -> list[Plot]:
    """Plot gain share and disagreement by round, and the spread of gain share in the last round."""
    rounds = [evaluation.round for evaluation in evaluations]
    accuracies = [summarize_evaluations([evaluation]) for evaluation in evaluations]
    gain_share_lines = {
        label: (rounds, [getattr(accuracy, name) for accuracy in accuracies])
        for label, name in [
            ("snapshot, median member", "gain_share_median"),
            ("snapshot, worst 1%", "gain_share_p1"),
            ("median member alone", "gain_share_alone"),
            ("largest member alone", "gain_share_largest_alone"),
        ]
    }
    disagreement_lines = {
        "largest": (rounds, [item.disagreements.max() for item in evaluations]),
        "median": (rounds, [np.median(item.disagreements) for item in evaluations]),
    }
    gain_shares = np.sort(compute_gain_shares(evaluations[-1:]))
    spread_lines = {"snapshot": (np.linspace(0, 100, len(gain_shares)), gain_shares)}
    events = events or {}
    return [
        Plot("Gain share", "round", "0 = base rate, 1 = pooled", gain_share_lines, events),
        Plot("Disagreement", "round", "RMS logit distance", disagreement_lines, events, 0.0),
        Plot(f"Members at round {rounds[-1]:,}", "percentile", "gain share", spread_lines),
    ]


def render_plot(plot: Plot) -> bytes:
    """Return the plot as an SVG document."""
    # Imported here because learners fork from the processes that import this module.
    from matplotlib import rc_context
    from matplotlib.figure import Figure

    output = io.BytesIO()
    with rc_context({"text.parse_math": False, "svg.hashsalt": "meshwell"}):
        figure = Figure(figsize=(5.4, 3.8), layout="constrained")
        axes = figure.subplots()
        for label, (x_values, y_values) in plot.lines.items():
            axes.plot(x_values, y_values, label=label, marker="." if np.size(x_values) < 12 else "")
        for label, x_value in plot.events.items():
            axes.axvline(x_value, color="0.6", linestyle=":")
            transform = axes.get_xaxis_transform()
            axes.text(x_value, 0.02, label, transform=transform, rotation=90, ha="right", size=8)
        axes.set(title=plot.title, xlabel=plot.x_label, ylabel=plot.y_label)
        if plot.is_x_logarithmic:
            axes.set_xscale("log")
            axes.xaxis.set_major_formatter("{x:g}")
        axes.set_ylim(bottom=plot.y_minimum)
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(alpha=0.25)
        figure.legend(loc="outside lower center", ncols=2, frameon=False, fontsize=9)
        figure.savefig(output, format="svg", metadata={"Date": None})
    return output.getvalue()


def render_report(report: Report) -> str:
    tables = [*report.tables, Table(("Figure", "Value"), list(report.figures.items()))]
    images = (
        f'<img alt="{escape(plot.title)}" '
        f'src="data:image/svg+xml;base64,{base64.b64encode(render_plot(plot)).decode()}">'
        for plot in report.plots
    )
    definitions = (
        f"<dt>{escape(term)}</dt><dd>{escape(text)}</dd>"
        for term, text in report.definitions.items()
    )
    return "\n".join(
        [
            '<!doctype html><html lang="en"><meta charset="utf-8">',
            '<meta name="viewport" content="width=device-width, initial-scale=1">',
            f"<title>{escape(report.title)}</title><style>{_STYLE}</style>",
            f"<h1>{escape(report.title)}</h1>",
            *(f"<p>{escape(note)}</p>" for note in report.notes),
            *map(_render_table, tables[:-1]),
            f'<div class="plots">{"".join(images)}</div>',
            f"<dl>{''.join(definitions)}</dl>",
            _render_table(tables[-1]),
            "</html>\n",
        ]
    )


def write_report(path: Path, report: Report) -> None:
    try:
        # A file name in the title may hold bytes that are not UTF-8.
        path.write_text(render_report(report), encoding="utf-8", errors="backslashreplace")
    except OSError as error:
        raise MeshwellError(f"cannot write the report {path}: {error.strerror}") from error


def _render_table(table: Table) -> str:
    is_wide, headings = len(table.headings) > 2, list(map(escape, table.headings))
    attributes = [f' data-heading="{heading}"' if is_wide else "" for heading in headings]

    def render_row(values: Sequence[object]) -> str:
        cells = (
            f"<td{attribute}>{escape(format_figure(value))}</td>"
            for attribute, value in zip(attributes, values, strict=True)
        )
        return f"<tr>{''.join(cells)}</tr>"

    header = "".join(f"<th>{heading}</th>" for heading in headings)
    rows = "\n".join(map(render_row, table.rows))
    return f'<table class="{"wide" if is_wide else ""}"><tr>{header}</tr>\n{rows}</table>'
