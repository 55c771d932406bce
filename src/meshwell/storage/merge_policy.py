"""Selects the key segments to merge. Only segments with the same expiry day are ever merged.

While a day's entries arrive, segments of similar size merge. Afterwards they merge into one. At
1,500 entries/s an entry is written four times: among 48,000, 600,000, 8 million and 130 million.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate

from meshwell.storage.key_segments import KeySegmentLayout

# How many segments merge at most, by the entry count that they are below.
FAN_INS = {3_000: 8, 24_000: 8, 192_000: 14, 2_000_000: 14}
MAX_FAN_IN = 64  # bounds the memory of a merge
MIN_GROWTH = 1 / 8  # A day's largest segment is not rewritten to add less than this.


def select_merge_sources(
    layouts: Iterable[KeySegmentLayout], day: int, max_entry_count: float
) -> list[KeySegmentLayout]:
    """Return the smallest merge that is due on `day` and has at most `max_entry_count` entries."""
    merges = []
    for group, fan_in in _list_groups(layouts, day):
        totals = accumulate(layout.entry_count for layout in group[:MAX_FAN_IN])
        count = sum(total <= max_entry_count for total in totals)
        if count >= 2 and (count >= fan_in or count < len(group)):
            merges.append(group[:count])
    return min(merges, key=count_entries, default=[])


def count_entries(layouts: Iterable[KeySegmentLayout]) -> int:
    return sum(layout.entry_count for layout in layouts)


def _list_groups(
    layouts: Iterable[KeySegmentLayout], day: int
) -> Iterator[tuple[list[KeySegmentLayout], int]]:
    """Yield groups in ascending size, each with the number of segments from which it merges."""
    earlier_groups: dict[int, list[KeySegmentLayout]] = defaultdict(list)
    tiers: dict[tuple[int, int], list[KeySegmentLayout]] = defaultdict(list)
    for layout in sorted(layouts, key=lambda layout: layout.entry_count):
        if layout.expiry_day <= day:
            continue
        if layout.flush_day < day:
            earlier_groups[layout.expiry_day].append(layout)
        elif limit := next((limit for limit in FAN_INS if layout.entry_count < limit), 0):
            tiers[layout.expiry_day, limit].append(layout)
    for (_, limit), group in tiers.items():
        # Ids are random, so learners with equal rates do not merge at the same time.
        phase = min(layout.segment_id for layout in group) % (FAN_INS[limit] // 4)
        yield group, FAN_INS[limit] - phase
    for group in earlier_groups.values():
        is_growing = count_entries(group[:-1]) >= MIN_GROWTH * group[-1].entry_count
        yield group if is_growing else group[:-1], 2
