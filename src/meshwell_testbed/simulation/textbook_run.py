"""Drives the textbook baseline on the same rows and partitions, without processes or checkers."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float32Array
from meshwell.config.alliance import DEFAULT_RING_COUNT
from meshwell.features import RowEncoder
from meshwell_testbed.faults import Fault, LinkFault
from meshwell_testbed.simulation.settings import ALGORITHMS, SimulationSettings
from meshwell_testbed.textbook import TextbookNetwork
from meshwell_testbed.workload import RowSource


def create_adjacency(rings: NDArray[np.int64], faults: Sequence[Fault]) -> NDArray[np.int64]:
    """Link each member to the nearest one on each side of each ring that no fault blocks.

    The baseline's overlay is repaired at once and at no cost. A missing neighbor is -1.
    """
    member_count = rings.shape[1]
    is_blocked = np.eye(member_count, dtype=bool)
    for fault in faults:
        if isinstance(fault, LinkFault):
            is_blocked[np.ix_(list(fault.members), list(fault.targets or ()))] = True
    is_blocked |= is_blocked.T
    adjacency = np.full((member_count, 2 * len(rings)), -1)
    for column, order in enumerate([*rings, *rings[:, ::-1]]):
        for index, member in enumerate(order):
            candidates = np.roll(order, -index)
            if len(reachable := candidates[~is_blocked[member, candidates]]):
                adjacency[member, column] = reachable[0]
    return adjacency


def generate_textbook_models(
    settings: SimulationSettings,
    workload: RowSource,
    faults: Sequence[Fault],
    measured_rounds: Sequence[int],
) -> Iterator[tuple[int, dict[int, Float32Array]]]:
    """Yield the models of each of `measured_rounds`, by slot."""
    slots = range(settings.member_count)
    noise = ALGORITHMS[settings.algorithm]
    if noise is None:
        raise ValueError(f"algorithm={settings.algorithm!r} is not a textbook rule")
    caps = [settings.get_epsilon_cap(slot) for slot in slots]
    sizes = settings.features.field_sizes
    network = TextbookNetwork(noise, caps, sizes, settings.schedule, settings.seed)
    encoder = RowEncoder(settings.features)
    rng = np.random.default_rng([settings.seed, 13])
    rings = np.array([rng.permutation(len(slots)) for _ in range(DEFAULT_RING_COUNT)])
    change_rounds = {0, *(f.start_round for f in faults), *(f.end_round for f in faults)}
    for round_index in range(measured_rounds[-1]):
        if round_index in change_rounds:
            adjacency = create_adjacency(rings, [f for f in faults if f.is_active(round_index)])
        batches = workload.encode_round(round_index, slots, encoder)
        network.run_round(settings.start_round + round_index, batches, adjacency)
        if round_index + 1 in measured_rounds:
            yield round_index + 1, dict(enumerate(network.models.copy()))
