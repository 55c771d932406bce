"""Which columns a member shares. Only its own file decides, never a name or the alliance file.

The privacy bound holds all other rows fixed. It fails for a column that one transaction changes in
other rows, such as a count of the card's purchases, and no learner can recognize such a column.
"""

import difflib
import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from meshwell.features.spec import DEFAULT_FEATURES, FeatureSpec

ColumnDecision = Literal["shared", "local"]

DECISION_ADVICE = (
    'under [columns] in the member file, set each to "shared" if no other row affects its value, '
    'and to "local" if one does, as in a count, sum or average over the card\'s transactions'
)


@dataclass(frozen=True)
class ColumnPolicy:
    decisions: Mapping[str, ColumnDecision] = field(default_factory=dict)
    undecided: ColumnDecision | Literal["wait"] = "local"  # "shared" is for synthetic rows only.

    def list_local_columns(self, spec: FeatureSpec) -> list[str]:
        """Return the columns on which nothing that the member sends may depend."""
        default_names = _list_founding_columns(spec).intersection(DEFAULT_FEATURES.column_names)
        default_names |= {spec.label_column} & {DEFAULT_FEATURES.label_column}
        decisions = {**dict.fromkeys(default_names, "shared"), **self.decisions}
        names = (*spec.column_names, spec.label_column)
        return [name for name in names if decisions.get(name, self.undecided) != "shared"]

    def list_undecided_columns(self, spec: FeatureSpec) -> list[str]:
        return [name for name in self.list_local_columns(spec) if name not in self.decisions]

    def is_sharing_paused(self, spec: FeatureSpec) -> bool:
        """Every sum depends on the label, so no row can be shared without it."""
        # A release that shared undecided columns has not shared an appended one.
        names = _list_founding_columns(spec)
        is_waiting = self.undecided == "wait" and bool(names & {*self.list_undecided_columns(spec)})
        return is_waiting or spec.label_column in self.list_local_columns(spec)

    def describe_unknown_columns(self, spec: FeatureSpec) -> str | None:
        """A misspelled "local" decision would leave a default column shared."""
        names = (*spec.column_names, spec.label_column)
        descriptions = [
            f"{name!r} (nearest: {difflib.get_close_matches(name.lower(), names, 1, 0)[0]!r})"
            for name in self.decisions
            if name not in names
        ]
        if not descriptions:
            return None
        return (
            f"[columns] names {', '.join(descriptions)}, which the feature specification lacks; "
            "correct or remove each"
        )

    def describe_open_decisions(self, spec: FeatureSpec) -> str | None:
        """Return what the operator has yet to state, and the effect until then."""
        if names := self.list_undecided_columns(spec):
            return describe_undecided_columns(names, self.is_sharing_paused(spec))
        if self.is_sharing_paused(spec):
            return f'no row is shared while the label column {spec.label_column!r} is "local"'
        return None


def _list_founding_columns(spec: FeatureSpec) -> set[str]:
    return {name for field in spec.fields if not field.is_appended for name in field.columns}


def describe_undecided_columns(names: list[str], is_sharing_paused: bool) -> str:
    effect = "no row is shared" if is_sharing_paused else "they train only the local model"
    quoted_names = ", ".join(json.dumps(name, ensure_ascii=False) for name in names)
    return f"these columns need a decision: {quoted_names}. Until then {effect}; {DECISION_ADVICE}"
