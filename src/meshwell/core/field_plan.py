"""Which fields a learner withholds at one time, and which shared weights no sum trains."""

import math
from collections.abc import Collection, Mapping
from itertools import accumulate, pairwise
from typing import NamedTuple

from meshwell.config import Alliance
from meshwell.features import FeatureSpec
from meshwell.learning.rule import Untrained
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.learning.state import SharedState
from meshwell.privacy.withheld_fields import WithheldFields, list_withheld_fields

MATURITY_DELAY_COUNT = 3  # label delays, after which most reports are of rows that had the field


class FieldPlan(NamedTuple):
    withheld_fields: WithheldFields
    untrained: list[Untrained]
    end_time_s: float  # of this plan


def plan_fields(
    alliance: Alliance,
    spec: FeatureSpec,
    local_columns: Collection[str],
    append_times_s: Mapping[str, float],
    time_s: float,
    state: SharedState,
) -> FieldPlan:
    """`spec` is that of the process, which lacks the fields that were appended since its start."""
    mature_times_s = {
        name: compute_mature_time_s(alliance, append_time_s) if append_time_s else math.inf
        for name, append_time_s in append_times_s.items()
    }
    immature = [name for name, mature_time_s in mature_times_s.items() if time_s < mature_time_s]
    retired, unstarted = alliance.list_retired_fields(time_s), set[str]()
    times_s, offsets = [*mature_times_s.values()], [0, *accumulate(spec.field_sizes)]
    for change in alliance.list_changes():
        times_s.append(change.start_time_s)
        times_s.append(mature_time_s := compute_mature_time_s(alliance, change.start_time_s))
        if time_s < change.start_time_s:
            unstarted.update(change.appended_fields)
        elif state.intercept_index and time_s < mature_time_s:  # Most members wait for reports.
            unstarted.update(name for name in change.appended_fields if name in immature)
    for name, (start, end) in zip(spec.field_names, pairwise(offsets), strict=True):
        if name in unstarted and state.weights[start:end].any():  # Nothing undoes its training.
            unstarted.remove(name)
    fields = list_withheld_fields(spec, local_columns, {*retired, *unstarted}, immature)
    untrained: list[Untrained] = []
    for field in fields:
        name, parameters = spec.field_names[field.field_index], field.parameters
        if name in unstarted:  # Some members lack it.
            untrained.append((parameters, None))
        elif name in retired or field.missing_index:
            untrained.append((parameters if name in retired else field.missing_index, parameters))
    return FieldPlan(fields, untrained, min((x for x in times_s if x > time_s), default=math.inf))


def compute_mature_time_s(alliance: Alliance, append_time_s: float) -> float:
    """A label delay that starts after a field has matured does not make it immature again."""
    times_s = sorted(max(append_time_s, change.start_time_s) for change in alliance.list_changes())
    for start_s, end_s in pairwise([append_time_s, *times_s, math.inf]):
        schedule = alliance.get_schedule(start_s)
        delay_s = schedule.label_delay_cycles * CYCLE_ROUND_COUNT * schedule.round_interval_s
        if (mature_time_s := max(start_s, append_time_s + MATURITY_DELAY_COUNT * delay_s)) < end_s:
            break
    return mature_time_s
