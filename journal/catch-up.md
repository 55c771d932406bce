# The catch-up after a heal lost updates and rows

Found by the project's own [heal runs](minority-pause.md#the-catch-up): 6 of 15 missed the bound of 0.02.

## Adoptions in the first cycles

During a catch-up each update is a clear lead. Members resume in different cycles, so some refused one cycle's sums, found themselves behind and adopted.
Their neighbors were then ahead of a majority, refused the next sums, and adopted in turn. Each adoption discards open windows. With 32 members in islands,
that lasted for seven cycles, in which only half of them applied each update: 57 adoptions, each of which discarded 200 windows on average.

A member knows the gain of sums that it refuses. If that explains its neighbors' lead, their votes contain the update, and it merges them. Neighbors
that lack only its last update no longer make it refuse the sums being averaged, whose rows are older than that update. In a shorter
split, the adoptions after the first fell from 26 to 1, and the discarded windows from 1,367 to 32. The test is
`test_sums_that_some_members_refuse_cause_no_adoption`.

## Old rows entered last

New rows entered at once, beside the backlog. In the last 20 cycles of a catch-up, half of each cycle's rows were therefore from before the heal, and undid
what newer ones had taught about campaigns. All rows now pass through one queue (`test_rows_enter_in_the_order_in_which_they_fell_due`).

A rare merchant's window also lasts 128 cycles, against the 71 of the bound, so nearly half of those windows never released the backlog in time. While most
members catch up, the least coupling is now four times as high. A member needs both a backlog and a low age share for that, because the age share alone also follows daily traffic.

`experiments/catch-up/surrogate.py` runs one filter on the exact sums of 32 real mechanisms. Each figure is the mean loss in rounds 1,400 to 1,500,
over seeds 30 to 35 with two noise seeds each. Differences of 0.003 are chance.

| Variant | Islands | Halves |
| --- | --- | --- |
| Before | 0.007 | 0.004 |
| The backlog is dropped | 0.087 | 0.031 |
| A tenth of it per cycle; a fortieth | 0.018; 0.016 | 0.005; not run |
| Newest first | 0.028 | |
| Three times the drift; exposures raised in advance; all couplings times 1.5 | 0.008; 0.009; 0.008 | |
| The higher least coupling | 0.005 | |
| One queue | 0.002 | 0.004 |
| **Both** | -0.003 | |

## What those two fixes left

The loss after 500 rounds in the simulator, with 32 members on fresh seeds:

| Seed | 40 | 41 | 42 | 43 | 44 |
| --- | --- | --- | --- | --- | --- |
| 8 islands of 4 | 0.001 | 0.003 | **0.027** | 0.001 | 0.015 |
| 24 alone | -0.019 | -0.002 | 0.004 | -0.005 | **0.022** |
| Halves | **0.025** | 0.010 | 0.001 | 0.018 | **0.054** |

The mean is 0.010, against 0.018 before on seeds 30 to 34. Other noise alone moved two controls by 0.009 and 0.013. Halves gain nothing measurable: only one side has a
backlog, so its windows cannot shorten.

## The side without a backlog

At 79efb7e, halves lost 0.032, 0.005 and 0.036 on seeds 50 to 52, and no run of islands or lone members missed the bound. A trace of seed 50 showed no chain of
adoptions and no unusual limits. The returning half's old rows outweighed the others' new ones up to fivefold, and stayed in windows of 128 cycles. The age share fell only to 0.67, and
half of the members had no backlog, so nobody shortened them.

| The surrogate, halves, seeds 40, 44, 50 and 51 with two noise seeds each | Mean loss |
| --- | --- |
| Before | 0.018 |
| The backlog's sums weighted by the inverse root of its cycles; by their inverse | 0.014; 0.016 |
| A tenth of the backlog per cycle | 0.011 |
| Short windows while one side has a backlog | 0.004 |
| **Short windows for 64 cycles, while the age share is below 0.9** | -0.003 |

`learning/heals.py` gives every side the same signal: a quarter of the members that the process had reached were away for 32 cycles, were not known to be inactive, and are back.
Runs without such a fault are unchanged. The tests are in `tests/learning/test_heals.py`.

The simulator's loss after 500 rounds on fresh seeds, with both builds continuing from one state at the heal:

| Seed | 53 | 54 | 55 | 56 | 57 |
| --- | --- | --- | --- | --- | --- |
| Halves, before | 0.011 | **0.028** | **0.026** | **0.023** | **0.023** |
| After | 0.014 | -0.001 | 0.015 | 0.007 | **0.022** |

Other shapes, which had short windows already, gain nothing, and may lose a little. Their mean went from -0.004 to 0.001:

| Shape and seed | Islands 54 | 57 | 59 | 60 | Lone members 55 | 59 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | **0.021** | 0.002 | 0.002 | -0.029 | -0.006 | -0.001 | -0.022 |
| After | -0.006 | **0.033** | 0.006 | -0.013 | 0.005 | -0.010 | -0.007 |

**Cost.** Hosts that lose power look like a partition, but their new processes have no signal, so the sides can plan different windows. With half of them down
for 180 s, the loss was 0.035 against 0.032, and the disagreement 0.033 against 0.029 (seed 58).

**Still open.** Some runs miss the bound. `tests/simulation/test_heals.py` has an expected failure.

## Random fault runs

Before these changes, 1 of the 600 seeds from 9500000 failed. That was 9500354, which [still fails](merge-oscillation.md).
After them, none of the 400 seeds from 9500600 failed.
The [three earlier seeds](minority-pause.md#what-remains) pass at 44c606d, possibly by chance.

At 79efb7e, 1 of the 720 seeds from 9600000 failed: [9600639](listener-lag.md). At 7dae7c9, which has the last fix, none of the 60 from 9610000 did.
