"""Compare two sparse exchanges at equal bytes. See journal/information-filter.md.

600 members each add a unit normal to 400 of their sums in every cycle of seven rounds. The figure
is the variance of a member's error in the alliance's sum, relative to that sum's own variance.
"""

import numpy as np

MEMBER_COUNT, COLUMN_COUNT, STEP_COUNT, CYCLE_COUNT = 600, 400, 7, 6


def create_neighbors(rng):
    rings = [rng.permutation(MEMBER_COUNT) for _ in range(3)]
    return np.array([np.roll(ring, shift)[ring.argsort()] for ring in rings for shift in (1, -1)])


def compute_error(values, initial_values):
    return MEMBER_COUNT * np.square(values - initial_values.mean(0)).mean()


def run_schedule(rng, missing_share):
    """All members send the same columns, so a frame needs no indexes. A late frame is not used."""
    neighbors = create_neighbors(rng)
    values = earlier = initial = rng.normal(size=(MEMBER_COUNT, COLUMN_COUNT))
    for step in range(STEP_COUNT):
        has_arrived = rng.random((*neighbors.shape, 1)) >= missing_share
        mixed = np.where(has_arrived, values[neighbors], values).mean(0)
        earlier, values = values, mixed + (step > 0) / 5 * (mixed - earlier)
    return [compute_error(values, initial)]


def run_largest_changes(rng, missing_share):
    """Each member sends the columns that moved most since it last sent them, with two-byte indexes.

    Return the errors one and three cycles after a column's window closed.
    """
    neighbors, sent_count = create_neighbors(rng), COLUMN_COUNT * 3 // 5
    initial = rng.normal(size=(MEMBER_COUNT, CYCLE_COUNT * COLUMN_COUNT))
    values, sent = np.zeros((2, *initial.shape))
    received = sent[neighbors]
    cycles = np.split(np.arange(initial.shape[1]), CYCLE_COUNT)
    for columns in cycles:
        values[:, columns] += initial[:, columns]
        for _ in range(STEP_COUNT):
            changes = np.abs(values - sent)
            sent = np.where(changes >= np.sort(changes)[:, [-sent_count]], values, sent)
            has_arrived = rng.random((*neighbors.shape, 1)) >= missing_share
            received = np.where(has_arrived, sent[neighbors], received)
            values += 0.3 * (received.mean(0) - sent)
    return [compute_error(values[:, cycles[k]], initial[:, cycles[k]]) for k in (-1, -3)]


for share in (0, 0.01, 0.1):
    for run_exchange in (run_schedule, run_largest_changes):
        print(
            share, run_exchange.__name__, np.round(run_exchange(np.random.default_rng(0), share), 3)
        )
