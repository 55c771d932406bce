"""Counts the members on a wrong schedule when a share of 1,000 boot with the same wrong clock.

Without schedule rounds, the votes are those of version 0.1.0.
"""

import random

from meshwell.protocol import Instant, RoundClock

MEMBER_COUNT, RING_COUNT, ROUND_COUNT, ERROR_S = 1_000, 3, 100, 3_600


def count_wrong_schedules(wrong_share, has_schedule_rounds):
    rng, slots = random.Random(0), range(MEMBER_COUNT)
    neighbors = [set() for _ in slots]
    for _ in range(RING_COUNT):
        ring = rng.sample(slots, MEMBER_COUNT)
        for index, slot in enumerate(ring):
            neighbors[slot] |= {ring[index - 1], ring[(index + 1) % MEMBER_COUNT]}
    instants = [Instant(0, ERROR_S * (rng.random() < wrong_share)) for _ in slots]
    clocks = [RoundClock(0, 0.2, now) for now in instants]
    rounds = [clock.locate_round(now)[0] for clock, now in zip(clocks, instants, strict=True)]
    for _ in range(ROUND_COUNT):
        for slot in slots:
            times = [
                (instants[other].wall_s, rounds[other] if has_schedule_rounds else None)
                for other in neighbors[slot]
            ]
            clocks[slot].apply_votes(instants[slot], times, False)
            rounds[slot] = clocks[slot].locate_round(instants[slot])[0]
    return sum(map(bool, rounds))


if __name__ == "__main__":
    for share in (0.05, 0.1, 0.2, 0.3, 0.4):
        print(share, count_wrong_schedules(share, False), count_wrong_schedules(share, True))
