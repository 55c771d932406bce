"""Prometheus's text format, version 0.0.4.

prometheus-client would add 3.4 MB to each learner, because it imports an HTTP server and client.
"""

from bisect import bisect_left
from collections.abc import Iterable, Mapping
from itertools import accumulate
from typing import Literal

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
BUCKET_BOUNDS_S = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 2.0)
_BOUND_LABELS = (*map(str, BUCKET_BOUNDS_S), "+Inf")
_LABEL_ESCAPES = str.maketrans({"\\": r"\\", '"': r"\"", "\n": r"\n"})
_NONFINITE_VALUES = {"nan": "NaN", "inf": "+Inf", "-inf": "-Inf"}


class Histogram:
    def __init__(self) -> None:
        self.bucket_counts, self.total_s = [0] * len(_BOUND_LABELS), 0.0

    def add_value(self, value_s: float) -> None:
        self.bucket_counts[bisect_left(BUCKET_BOUNDS_S, value_s)] += 1
        self.total_s += value_s


def _format_labels(names: Iterable[str], values: Iterable[object]) -> str:
    pairs = zip(names, values, strict=True)
    return ",".join(f'{name}="{str(value).translate(_LABEL_ESCAPES)}"' for name, value in pairs)


def _format_sample(name: str, labels: str, value: float) -> str:
    text = repr(float(value))
    series = f"{name}{{{labels}}}" if labels else name
    return f"{series} {_NONFINITE_VALUES.get(text, text)}\n"


def format_family(
    metric_type: Literal["counter", "gauge"],
    name: str,
    help_text: str,
    label_names: tuple[str, ...],
    values: Mapping[tuple[object, ...], float | None],
) -> str:
    """`values` is by label values, and None is left out. `help_text` is not escaped."""
    name += "_total" if metric_type == "counter" else ""
    return f"# HELP {name} {help_text}\n# TYPE {name} {metric_type}\n" + "".join(
        _format_sample(name, _format_labels(label_names, label_values), value)
        for label_values, value in values.items()
        if value is not None
    )


def format_histograms(
    name: str,
    help_text: str,
    label_names: tuple[str, ...],
    histograms: Mapping[tuple[object, ...], Histogram],
) -> str:
    lines = [f"# HELP {name} {help_text}\n# TYPE {name} histogram\n"]
    for label_values, histogram in histograms.items():
        labels = _format_labels(label_names, label_values)
        counts, prefix = list(accumulate(histogram.bucket_counts)), labels and f"{labels},"
        for bound, count in zip(_BOUND_LABELS, counts, strict=True):
            lines.append(_format_sample(f"{name}_bucket", f'{prefix}le="{bound}"', count))
        lines.append(_format_sample(f"{name}_count", labels, counts[-1]))
        lines.append(_format_sample(f"{name}_sum", labels, histogram.total_s))
    return "".join(lines)
