# A minority spent its rows on updates that the heal removed

Found in the project's own [heal runs](learning-after-heals.md) and [random fault runs](served-model.md). 500 rounds after a heal, eight
islands of four members were up to 0.07 gain share behind, against a bound of 0.02. Merges also removed weights that a minority had
published (random seeds 106228, 304692 and 308229).

## Cause

A side that stayed connected released its rows. After the heal its updates look like a minority's lie, so a robust merge must remove
them, and no row can be released twice. A merge by precision, without trimming, still left islands 0.046 behind.

## Fix

Only a side with a quorum trains (`learning/quorum.py`). The first prototype added failures of agreement and liveness to the random runs,
so the product differs from it:

| Prototype | Product |
| --- | --- |
| A paused member voted, and resumed with its own state. | It does not vote, and joins again. |
| It noticed a split after 24 to 48 rounds. | Failed links count at once. |
| Exact halves both trained. | The half with the lowest slot trains. |
| A crash dropped the waiting rows without a count. | Checkpoints record the backlog, and the next process counts it as skipped. |

**Adoptions repeated without end.** An adoption drops the sums that are being averaged. During a catch-up each update is a clear lead,
so the member was behind again one cycle later, adopted again, and discarded more rows. Its snapshot lagged or retained weights, and
disagreement was up to 0.26 after 100 rounds. Any fast rise of the volume could cause that. A member that has just adopted now merges
the leading votes, which contain the missed update. In 72 partitions of six members, the highest disagreement fell to 0.01.

The tests are `tests/simulation/test_minorities.py`, `test_quorum.py` and `test_adoptions.py` in `tests/learning`, and
`tests/core/test_deferred_rows.py`.

## The catch-up

32 members, split from round 100 to 1,000: four runs with islands, four with 24 members alone, and two with halves, on seeds 10 to 14.
Each figure is the mean loss against the run without the partition. Variants move one run by about 0.013 by chance.

| Variant | After 400 rounds | After 500 |
| --- | --- | --- |
| The pause | 0.015 | 0.022 |
| A catch-up that starts slowly | 0.020 | 0.027 |
| Short windows for campaigns throughout | 0.020 | 0.026 |
| A young alliance's windows from the first cycle, at three times the least coupling | 0.006 | 0.021 |
| Couplings divided by the state's age share | 0.016 | 0.028 |
| The drift too | 0.002 | 0.018 |
| That, with short windows for campaigns | 0.003 | 0.014 |
| **The drift multiplied by the cycles whose rows enter at once** | 0.006 | 0.016 |

The age share also falls with daily traffic and with history, so its variants would change runs without any fault.

The product's loss after 500 rounds, on fresh seeds:

| Seed | 20 | 21 | 22 | 23 | 24 |
| --- | --- | --- | --- | --- | --- |
| 8 islands of 4 | 0.014 | -0.032 | 0.007 | -0.004 | 0.015 |
| 24 alone | 0.007 | -0.014 | -0.066 | -0.006 | 0.014 |
| Halves | **0.036** | 0.011 | -0.075 | -0.009 | 0.006 |

Disagreement was at most 0.03. At 72c4348, 6 of 15 runs on further seeds missed the bound:

| Seed | 30 | 31 | 32 | 33 | 34 |
| --- | --- | --- | --- | --- | --- |
| 8 islands of 4 | **0.031** | 0.019 | 0.017 | -0.002 | 0.009 |
| 24 alone | **0.033** | **0.024** | **0.025** | 0.007 | **0.021** |
| Halves | 0.019 | **0.028** | 0.011 | 0.004 | 0.015 |

The islands of seed 30 lose 0.032 at 580859c. A catch-up of twice the speed changed three of the misses from 0.031, 0.024 and 0.028 to
0.065, 0.034 and 0.016.

## What remains

Restarts and stopped members were [fixed later](stopped-members.md).

- One of those 15 runs misses the bound, as do three of the ten tuning runs. After 400 rounds the halves were 0.026 behind on average.
  Their deferred rows are older than the model that they enter, so a lower weight for them is the next thing to try.
- A process that starts during a partition does not pause. Nor does any side after 256 cycles. `test_known_issues.py` has both.
- In a large alliance, a member that keeps half of its links notices a split only after 24 to 48 rounds.

450 fresh random fault seeds had no violation on two builds with the pause. On a later build, 3 of the 700 seeds from 9400000 had one:

| Seed | Violation | Trace |
| --- | --- | --- |
| 9400320 | A member is `joining` 150 rounds after the last fault | Two of four members remain. One has restarted and trains, and the other is paused and keeps following it. So the pause is the probable cause. A paused learner whose neighbors vote should resume. |
| 9400036 | A wiped member serves a gain share of 0.07 after 0.32 | Four of five were wiped in a partition, and two trained from nothing. They outvote the only holder, which looks like [a liar](plausible-lies.md). |
| 9400577 | Gain share falls from 0.16 to 0 | Late labels, after all clocks were far ahead. The weights are intact, and the published intercept is wrong. |

That rate is not lower than the 13 to 20 in 10,000 of release 0.4.0.

## Cost

- A paused side serves an unchanged snapshot. At the end of these splits, the paused half had a gain share of 0.19 to 0.25, against 0.76 to 0.83 without the split.
- If half of the members or more stop within eight cycles, the others can wait for 6 minutes. The simulator's liveness check allows that.
- A crash during a pause drops up to 256 cycles of rows. After a crash during the catch-up, the skipped count also includes rows that were
  shared since the last checkpoint. A backlog of under four cycles may go uncounted.
- The checkpoint has two more fields, within version 4.
