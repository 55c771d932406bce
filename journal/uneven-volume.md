# Rows after an idle period, and backlogs, taught almost nothing

Two reports by independent testers had one cause. After an idle start of 40 s, three members learned nothing from 261,000 rows. And 1.6 million rows that
two of eight members had kept during a partition left the snapshot at a gain share of 0.03.

`experiments/common-errors/surrogate.py` reproduced both without gossip. Traces of the intercept's windows showed four faults.

| Cause | Fix |
| --- | --- |
| The [earlier fix](idle-start.md) raised only the *upper limit* of an idle intercept's coupling. Its windows still lasted for up to a seventh of the time scale: 3.6 hours by default. Each empty window made the next twenty times as long. | Once expected rows fail to arrive, windows last for 1/64 of the time without rows. |
| A member lowers its weights until its sums fit the limits of the expected volume. A window with 2,000 times that volume measured an SNR of 1, so the exposure rose slowly, and the noise of idle members decided the step. | A surge of over four times sets the exposure as if one cycle had had all of the window's rows. |
| The short windows of a young alliance followed the age since genesis, which had passed without rows. | The age is the time that all rows so far would take at the present rate. |
| A member estimated its share of a parameter's rows per cycle, so a long, empty window outweighed the next short ones. | It estimates that share per unit of the alliance's volume. |

## Measurements

The surrogate's gain share 100 s after the first rows: three members, two effects, nine runs. These seeds were used for tuning. Without idle cycles it is 0.81.

| Idle cycles | 30 | 100 | 1,000 | 4,050 |
| --- | --- | --- | --- | --- |
| Before | 0.70 | 0.18 | 0.20 | 0.14 |
| After | 0.81 | 0.81 | 0.80 | 0.49 |
| Without the surge | 0.81 | 0.81 | 0.67 | 0.09 |
| Without the volume in a member's estimate | 0.81 | 0.74 | 0.80 | |

Without the age by volume, an intermediate version had 0.24 after 1,000 cycles, and 0.15 for the backlog, against 0.52 and 0.49.

The simulator, as a share of the true model's gain, on seeds 1 to 6:

| | Before | After |
| --- | --- | --- |
| Three members: no idle start; 200 rounds; 700 rounds | 0.64; 0.22; 0.13 | 0.66; 0.70; 0.48 |
| Two of eight members at four times their declared rates: live; as a backlog | 0.39; 0.05 | 0.42; 0.28 |

The tests are in `tests/learning/test_uneven_volume.py`. The same change notices a [change of feed](change-of-feed.md) at once, because the labelled rows stop.

## Tried without a gain

- A surge's exposure times eight: no better, because the next windows measure it anyway.
- A backlog that enters four times as slowly (0.30), exposures that are measured while members return (0.28), and young windows of half the length (0.30).
- Wrong guess: that the declarations limit the backlog. With true ones, live rows give 0.39 and the backlog 0.29.

## What remains

A backlog teaches about two thirds of what the same rows teach live. It enters within 20 cycles, and the limits on the two members' links let the exposure
rise by only a third per cycle. In two of the six runs, live rows teach little too. In the one that was traced, the averaged curvatures were far too low, and at times negative.

After a day without any rows, the first ones wait for up to 22 minutes. Shorter windows would hide the rows of a very small alliance in their noise.
The idle time and the mean volume are not in the shared state, so a new process plans longer windows than its neighbors for a while.
