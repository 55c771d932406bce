"""Synthetic transaction streams of whole alliances."""

from collections.abc import Callable

from meshwell_testbed.workload.family import FamilyWorkload
from meshwell_testbed.workload.standard import (
    LABEL_COLUMN,
    REGION_COUNT,
    STANDARD_SCHEDULE,
    CardTestingWorkload,
    Columns,
    CreditUnionWorkload,
    RowSource,
    StandardWorkload,
    UnevenWorkload,
    get_campaign_merchants,
)

__all__ = [
    "LABEL_COLUMN",
    "REGION_COUNT",
    "STANDARD_SCHEDULE",
    "WORKLOAD_NAMES",
    "Columns",
    "CreditUnionWorkload",
    "FamilyWorkload",
    "RowSource",
    "StandardWorkload",
    "create_workload",
    "get_campaign_merchants",
]

_WORKLOADS: dict[str, Callable[..., StandardWorkload]] = {
    "standard": StandardWorkload,
    "card-testing": CardTestingWorkload,
    "uneven": UnevenWorkload,
    "credit-union": CreditUnionWorkload,
    "family": FamilyWorkload,
}
WORKLOAD_NAMES = tuple(_WORKLOADS)


def create_workload(
    name: str,
    member_count: int | None,
    seed: int,
    round_interval_s: float = STANDARD_SCHEDULE.round_interval_s,
) -> StandardWorkload:
    """Without a `member_count`, `family` draws one from `seed` and the others have 600."""
    if member_count is None:
        return _WORKLOADS[name](seed=seed, round_interval_s=round_interval_s)
    return _WORKLOADS[name](member_count, seed, round_interval_s=round_interval_s)
