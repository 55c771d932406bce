# Heals with 600 members

## Problem

A heal should bring agreement within 150 rounds, whatever the partition's shape. Only halves had been measured at full size.

## Results

The simulator, standard workload, epsilon 4, seed 3, apart from round 150 to 450, one run each, 100,000 held-out rows.
That is two thirds of the alliance's life, so the sides lose more than in an older alliance. No member's checker reported anything.

| Shape | Disagreement at 0, 50, 100, 150 rounds | Worst 1% at 150 |
| --- | --- | --- |
| No partition, at d6c9ac0 | 0.016, 0.031, 0.062, 0.035 | 0.885 |
| 30 and 570 | 0.469, 0.019, 0.013, 0.018 | 0.882 |
| Halves | 0.139, 0.093, 0.034, 0.028 | 0.865 |
| 450 members alone | 0.251, 0.017, 0.023, 0.010 | 0.825 |
| 20 islands, at d6c9ac0 | 0.255, 0.275, 0.116, 0.040 | 0.760 |
| 20 islands, idle from round 440, before disputed weights were sent again | 0.236, 0.225, 0.092, 0.058 | 0.605 |

The other rows are from 711dc33, apart from unrelated changes. Every shape agrees within 100 rounds.

## What remains

Gain share is not within 0.02 after 150 rounds for islands or lone members, and was not followed to 500 rounds.

- An island releases each row once, into sums with a twentieth of the information. The merge then averages the islands'
  shrunken estimates, and does not add their information. With idle feeds, the median stays at the islands' 0.63.
- A lone member's rows wait, and enter [slowly](state-information.md#the-rows-of-an-isolated-learner).

Two remedies were not built. Islands could defer their rows too, but one cannot tell a partition from a lasting loss of members.
Adding information needs the state at the split, which no learner keeps.
