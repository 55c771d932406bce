# States carry their information

## Problem

0.3.0 merged states by counting votes. Twelve new members erased the model of two founders (held-out
gain share 0.61 to 0.05), and so did five wiped members of six. After a heal, trimmed means kept two
clusters apart: a member with at most two neighbors of the other side never moves.

Figures are from the simulator's standard workload on seed 5, one run each.

## The measure

- **Nats from the variances** were rejected without a run: a cold start gains more of them per cycle
  than a trained state does, so a fresh majority would lead at the short half-life.
- **Chosen:** the root of the cycle's summed curvature, less four deviations of its noise. It is 3 to 8
  per cycle with 8 members, 0.2 on the `small` workload, and mostly exactly 0 once the feeds are idle.
- A lead of 1.5 times was the first guess. Random faults then found learners that gave up a third
  more information, so it is 1.2. A learner also keeps any lead with which it joins.
- One gap decays the longest half-life at most fourfold. With 256-fold, a clock that was a year behind
  and then repaired made a trained state look empty.

## Whom to believe

Adoption from two neighbors is bootstrap percolation, which on a random 6-regular graph needs about 3%
of the members to start. A sole survivor never spreads that way. Adoption from one neighbor always
spreads, and so does a lie. One is therefore enough only for a learner that, by its own count, has no
state or lacks a sixth of its information. One liar of 32 without faults costs the same with a false
lead as without (0.796, against 0.829 with no attacker).

## Two equally informed sides

Halves of 64 members, apart from round 100 to 400, with idle feeds afterwards. Only the two extreme
votes are left out during recovery. That alone gained little (32 members: 0.102 to 0.085 at 150
rounds), because most weights are sent rarely.

| Whole states are requested after a merge that moves 24 weights by | Disagreement at 0, 100, 150 rounds | Bytes per round |
| --- | --- | --- |
| 0.08 | 0.200, 0.194, 0.137 | 17,566 |
| 0.02 | 0.200, 0.077, 0.055 | 18,144 |
| Any amount | 0.200, 0.038, 0.021 | 24,392 |

The threshold is 0.01. With 600 members, disagreement then falls from 0.143 to 0.064 in 150 rounds,
against 0.152 to 0.116 with 0.08.

## The rows of an isolated learner

24 of 32 members are each alone for 900 rounds. Without the partition, the worst 1% have 0.872 at 500
rounds after the heal.

| The isolated learner's rows | Gain share at 25 | At 500 |
| --- | --- | --- |
| Summed at its old model, and kept | 0.273 | 0.779 |
| Summed, and discarded at the join | 0.735 | 0.812 |
| Deferred; 1 cycle enters per cycle | 0.732 | 0.842 |
| Deferred; 2, 3 or 6 per cycle | 0.73 | 0.850, 0.841, 0.840 |
| Deferred; a fortieth of the rest per cycle (chosen) | 0.733 | 0.863 |

Keeping the sums was the design, and is the worst: they correct errors that the alliance has already
corrected. Six per cycle reached 0.878 at 200 rounds and then fell, probably because the exposures
stayed at the rate of the catch-up.

## A joiner's first updates

With late labels, a joiner published a wrong intercept for a cycle (gain share 0.35 to 0.19). It applied
the alliance's sums with the ages of its own, younger windows, which inflated the exposures from which
the intercept is derived. It now takes the alliance's window ages, and for five cycles after members
return nobody measures relative exposures. The first change fixed one of three failing seeds, and the
second the other two.
