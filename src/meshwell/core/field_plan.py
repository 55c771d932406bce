"""Which fields a learner withholds at one time, and which shared weights no sum trains."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from meshwell.config import Alliance
from meshwell.features import FeatureSpec
from meshwell.learning.rule import Untrained
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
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
) -> FieldPlan:
    """`spec` is that of the process, which lacks the fields that were appended since its start."""
    schedule = alliance.get_schedule(time_s)
    delay_s = schedule.label_delay_cycles * CYCLE_ROUND_COUNT * schedule.round_interval_s
    maturity_s = MATURITY_DELAY_COUNT * delay_s
    mature_times_s = {x: y + maturity_s for x, y in append_times_s.items()}
    retired = alliance.list_retired_fields(time_s)
    unstarted = alliance.list_unstarted_fields(time_s)
    immature = [name for name, mature_time_s in mature_times_s.items() if time_s < mature_time_s]
    fields = list_withheld_fields(spec, local_columns, retired + unstarted + immature)
    # A learner that gains a field late, as from an old backup, keeps what the others have learned.
    unstarted += [x for x in alliance.list_unstarted_fields(time_s - maturity_s) if x in immature]
    untrained: list[Untrained] = []
    for index, parameters, missing_index, _ in fields:
        if (name := spec.field_names[index]) in unstarted:  # Some members lack it.
            untrained.append((parameters, None))
        elif name in retired or missing_index:
            untrained.append((parameters if name in retired else missing_index, parameters))
    times_s = [item.start_time_s + x for item in alliance.list_changes() for x in (0, maturity_s)]
    times_s += mature_times_s.values()
    return FieldPlan(fields, untrained, min((x for x in times_s if x > time_s), default=math.inf))
