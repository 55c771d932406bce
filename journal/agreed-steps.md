# Members must take the same steps

## Problem

In 2 of 13 runs of 600 real learners without a fault, a member's snapshot went back, by 0.14 to 0.99. With 16
probe rows, those are moves of one merchant's weight by 0.6 to 4 logits. The probes cover few merchants, so
such moves had to be common.

The guess was an incomplete average, after late messages or a missed round. It was mostly wrong. A trace of
every weight showed lone steps with 64 simulated members and no loss at all (`card-testing`, epsilon 12, seed 3).
Members' sums differ by a few percent even then, because averaging ends after seven steps and codes are 14% apart.

## Causes

1. **The snapshot was taken before the merge**, so it had the learner's own step.
2. **A threshold.** From a score of 3.5 deviations, a window counted as having rows. Scores of 3.46 and 3.60
   gave steps of 0.00 and 0.71. This caused 13 of the 15 traced splits. The precision now rises linearly from 2 to 3.5.
3. **Plans came from unmerged states**, so members closed different windows. One whose window is older
   than the others' misreads their sums: it steps by -1.07 where they step by -0.10.
4. **A weight was merged once per window.** One merge removes a lone step, but not that of a region.

## Options

`tests/learning/lockstep.py` with 500 rows and 3 campaigns per cycle, 64 members, 150 cycles, 1% of frames lost and
0.3% of rounds skipped. *Undone* counts published moves over 0.5 that the member takes back, and the median member never
made. *Apart* counts weights over 0.5 from the median, in each cycle. Runs diverge, so a factor of two means little.

| Seed 3, and 4 where run | Undone | Apart |
| --- | --- | --- |
| Before | 42 | 2,344 |
| The snapshot after the merge | 0 | 2,122 |
| And plans from merged states | 0, 6 | 1,338, 3,699 |
| Those, and disputed weights sent again | 15, 47 | 53, 744 |
| Those, but no threshold and nothing sent again | 0, 0 | 230, 1,354 |
| **All four** | 0, 7 | 7, 178 |
| All four, and a weight is published only as far as all but one neighbor moved it | 0, 3 | 21, 101 |

Sending a weight again ends a split, and so undoes the losing side's step. It was nearly left out for that reason.
The simulator decided (96 members, epsilon 10, seed 3, 2% of frames lost, 0.5% of rounds skipped; 14 samples of rounds
532 to 987):

| | Undone | Worst 1% | Median | Disagreement | Bytes per round |
| --- | --- | --- | --- | --- | --- |
| Before | 25 | 0.9055 | 0.9059 | 0.021 | 16,104 |
| All but the last cause | 0 | 0.8769 | 0.8911 | 0.024 | 16,257 |
| All four | 0 | 0.9077 | 0.9078 | 0.008 | 16,187 |

The middle row's loss was traced to one alarm, which 66 of the 96 members raised. The others did not relay the
merchant's window. Its weight stayed between 0.7 and 1.3 for 110 rounds, then between 0.7 and 3.1, and members kept closing
its window in different cycles.

In these runs, a member published as soon as it had merged. One that lacked a vote then published two rounds after the
others, which showed as a disagreement of 0.139 on random seed 40789. All members now publish in step 5.

The last option of the first table was not kept: it makes the snapshot differ from the state, for a small gain. A learner
that applies the others' sums of a window that it only relays could also restart that window, or discard its rows. Neither
changed *apart* beyond chance on seeds 4 to 6.

The ramp costs no accuracy. Mean gain share of seven streams of 64 members in the surrogate of
`experiments/group-alarms`: 0.8921 with the threshold, 0.8927 from 2 to 3.5, 0.8914 from 1 to 3.5, and 0.8921 from 1 to 4.5.

## What remains

Whether a window is due, and whether a group raises an alarm, are thresholds too. A region can therefore still publish a
step and lose it over the next cycles. In the test's alliance, exact and with loss, 10 and 26 moves over 0.4 were undone
before, and 0 to 2 are now. Over 1.0, it was 2 and 5, and is 0.

Those counts were seed 0's luck. At 3f41f8b, 8 of 28 runs (seeds 0 to 13, exact and lossy) undo 45 moves over 0.4, of which
13 are over 1.0. With the posterior in a kernel, which changes only rounding, 11 runs undo 42.

In most traced cases, a region had closed a window earlier than the others. At the next closing its window was half as old and
its exposure lower, so its floor on the variance was lower (0.01 against 0.21). It read equal sums as a step of 1.6, and the
others as none. That cause is **not removed**: the floor is a limit on dishonest members, and each member derives it alone.

## Holding a published step

`step_holds.py` keeps a weight's published value while neighbors lack its step of over 0.2, for at most 8 snapshots. The state
is unchanged, so all rows but the last have the same 28 trajectories. *Held* is in weights per member and cycle.

| A step is held while | Runs | Undone | Held |
| --- | --- | --- | --- |
| Never | 11 | 42 | 0 |
| One of this cycle's votes lacks it | 3 | 8 | 0.42 |
| Two of this cycle's votes lack it | 6 | 15 | 0.06 |
| One neighbor's last vote on the weight lacks it | 1 | 2 | 2.86 |
| Two neighbors' last votes lack it | 3 | 3 | 0.50 |
| That, but lost votes do not count toward starting a hold | 5 | 6 | 0.12 |
| **That, but a hold starts only if one of the two votes arrived** | 4 | 4 | 0.36 |
| Never, but exposures that differ by 0.3 are sent again as disputed | 10 | 20 | 0 |

With one dissenter, a single dishonest neighbor delays every step. If lost votes alone start a hold, two silent neighbors do.
With the chosen rule, a dishonest neighbor needs a second neighbor's dissent or lost vote, and gains at most 8 snapshots.

The rule was chosen on those seeds, the test's included. **On seeds 14 to 27 the gain is smaller: from 47 moves in 11 runs to 22 in 8.**
Of the 22, 11 are one event that the holds cause: the median state went from 3.0 to 3.9 to 3.2, and 11 members published the 3.9
while the median member did not.

`simulate --members 32 --rounds 800 --seed 3`, without and with holds: median gain share 0.7920 and 0.7917, worst 1% 0.7906 in
both, disagreement 0.0152 and 0.0150.
