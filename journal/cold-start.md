# The cold start, and two suspected regressions

## The problem

After 300 rounds, real processes have a gain share of 0.752, where 0.77 is required. Epsilon 1 and standard seed 2
each [fell by 0.009](runs-0.4.0.md).

## Method

`experiments/cold-start/harness.patch` gives the harness of [group-alarms.md](group-alarms.md) the benchmark's own rows and
evaluation rounds. It has 600 members and exact sums, unless stated. Each figure is one run.

## Members that connect late

On seeds 0 to 2, the harness gives 0.826, 0.842 and 0.853 after 300 rounds. On seed 2 the simulator gives 0.809, and real
processes 0.745.

A rise of the reachable count suspends the measurement of exposures for five cycles. That is meant for a heal, but
it also happens after genesis, when the exposures are still their initial values. In the simulator it lasted from cycle 4 to 9.
How long it lasts in real processes was not measured, so it is only the probable cause of their loss.

| Suspended from cycle 4 to | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- |
| Never | 0.853 | 0.828 | 0.839 |
| 9 | | 0.819 | 0.818 |
| 20 | 0.786 | 0.747 | 0.798 |
| 50 | 0.763 | | |
| 50, but not before cycle 32 | 0.853 | | |

The last row is `experiments/cold-start/first-exposures.patch`, which includes a test. In the simulator, with 32 of 128 members
starting in rounds 25 to 115, it raises the worst member's share of the true model's gain from 0.575 to 0.620 on seed 3, and from
0.564 to 0.572 on seed 4. It has not run on real processes, and is not in the product.

## The suspected regressions

| From round 2,500 | Standard, seed 2 | Epsilon 1, seed 0 |
| --- | --- | --- |
| Four noise seeds | 0.924, 0.927, 0.930, 0.930 | 0.881, 0.889, 0.888, 0.889 |
| The first, without [campaign windows](campaign-windows.md) | 0.914 | 0.868 |
| The first, with exposures suspended to cycle 50 | 0.925 | 0.880 |
| Real processes | 0.918 | 0.871 |

Neither change explains them. Noise alone spans 0.006 and 0.008, and the product's averaging costs 0.006 at epsilon 1 on seed 3,
so chance is possible. Step holds, the one-sided limits, 7d002ac and the scale of stale weights were not separated.

## Not kept

| From round 2,500 | Standard, seed 4 | Card testing, seed 4 | Epsilon 1, seed 3 |
| --- | --- | --- | --- |
| Unchanged | 0.942 | 0.906 | 0.917 |
| No limits on members' own sums | 0.951 | 0.922 | 0.920 |
| `MEAN_SQUARE_FACTOR` 6 | 0.944 | 0.906 | 0.918 |
| `MAX_SHARE_FACTOR` 100 | 0.944 | 0.907 | 0.918 |
| `MAX_SCORE_DEVIATIONS` 9 | 0.943 | 0.906 | 0.916 |
| `MIN_INFORMATION_LIMIT` 1 and `MEAN_SQUARE_FACTOR` 20 | 0.948 | 0.914 | 0.918 |
| Alarms from a level of 3, with a drift of 0.4 | 0.942 | 0.901 | 0.917 |
| `GROUP_SHARE` 0.25 | 0.942 | 0.907 | 0.915 |
| The product's averaging | 0.942 | 0.908 | 0.911 |
| That, with `MIN_INFORMATION_LIMIT` 1 and `MEAN_SQUARE_FACTOR` 8 | 0.939 | 0.907 | 0.893 |

Wider own limits gain with exact sums, but lose with the product's averaging, probably because neighbors then limit the link.

After 300 rounds, none of these raised the mean of five streams (0.635): initial exposures near one over the field's size (0.631),
2,000 closings per cycle (0.634), twice `YOUNG_COUPLING` (0.630), and one initial variance for all fields (0.632).
