# A vote on the windows to close

Found by the project's own runs without faults. The product [floods the marginal windows](#the-fix). A first design, `experiments/agreed-closings/vote.patch`, failed three tests.

## The problem

Each member compared its own plan and alarm levels with thresholds. With 600 members and no fault, 8% of all closings
were made by only a part of them. Their windows then had different ages, so they read equal sums as different
steps, which later merges [undid](agreed-steps.md). An oracle that gave all members one member's closings removed all
7 undone steps of 12 exact runs, and 24 of 32 with loss. One for alarms alone removed 6 and 8.

## The fix

Members disagree only about windows near the threshold, so only those are flooded (`learning/closings.py`): from the plan's step on, each index once.
A member accepts one that it would have relayed anyway. Plans take effect as
early as before and relaying is unchanged, so no limit had to change. Release 0.4.0 ignores the new field.

At first an alarm also waited for one cycle, in which its windows were flooded. An independent tester then ran three of six members on 0.4.0, which closes
them at once. Each half spent its rows in another cycle, and no flood was learned. That part was undone for as long as 0.4.0 had to link. Without it, 1 of 24 runs (seeds 24 to 47) has an undone step, and 13 weights per run are over 0.5 from the median.
`legacy-distance.patch` keeps the delay unless a member of 0.4.0 is within 16 hops, but lets a dishonest member switch it off in a region.

| The alliance of `test_agreed_steps.py`, exact | Before | With flooded alarms too |
| --- | --- | --- |
| Closings by only some members, of 21,000 (seed 31) | 352 | 12 |
| Runs with an undone step | 2 of 12 (seeds 24 to 35) | 1 of 48 (seeds 24 to 71) |
| Published weights over 0.5 from the median, per run | 128 | 12 |

Wire version 4 links with no earlier release, so **alarms are flooded again**. The cycle of delay could cost gain share, so
`meshwell simulate --members 32` compared both on fresh seeds (the worst 1%; one run each):

| Workload, rounds | Seeds | Immediate | Flooded |
| --- | --- | --- | --- |
| Card testing, 1,000 | 7101, 7102 | 0.723, 0.888 | 0.747, 0.877 |
| Standard, 1,000 | 7101 to 7106 | 0.811, 0.919, 0.833, 0.798, 0.829, 0.768 | 0.808, 0.898, 0.826, 0.793, 0.828, 0.779 |
| Standard, 3,000 | 7201, 7202 | 0.911, 0.918 | 0.920, 0.914 |

The first five standard seeds all fell, which looked like a cost. Over all ten pairs the mean change is -0.001, with a standard
error of 0.004. Card testing on seed 7102 had a peak disagreement of 0.19 against 0.09, which was not traced.

The tests are in `tests/learning/test_closings.py`. A dishonest member can close a window whose coupling is
within 12% of being due.

**Still open.** A few neighbors can share an exposure that is a quarter below the others', since the trimmed mean keeps such a cluster. They then
find a window not even nearly due. Lost frames also split the sums themselves. `test_no_step_is_undone_on_any_of_many_seeds` is an expected failure.

## The first design

No margin removes a threshold's edge, but a flooded union is exact after the overlay's diameter. Members therefore
propose in a cycle's first round what to close in the next cycle, and forward what they accept.

- One neighbor suffices only for a nearly due window, so a dishonest member raises couplings by at most a quarter.
- Other windows need over a third of the neighbors. A last majority vote removes what did not spread.
- A window that the cycle's new plan clearly shortens is proposed late, with four hops left.
- An alarm takes effect one cycle later than before, and two groups with nearly equal levels can both close.
- Nearly due windows are no longer relayed, which pays for most of the proposals' bytes.

## Measurements

The alliance of `test_agreed_steps.py`. Each cell has the runs with an undone step, and those steps. These and the
next table's runs lack the late proposals.

| | Exact | 5% of frames lost, 2% of rounds skipped |
| --- | --- | --- |
| Seeds 0 to 23: the vote, without step holds | 0; 0 | 11; 30 |
| **The vote, with step holds** | 0; 0 | 4; 10 |
| And a member that misses a closing discards its rows | | 2; 4, but a higher loss |
| Or only resets those windows' ages | | 3; 8 |
| Fresh seeds 24 to 59: before | 5; 23 | 9; 20 |
| **After** | 0; 0 | 2; 7 |

`experiments/agreed-closings/sharded_lockstep.py` runs 600 real models in 13 core-minutes. One run each:

| Rounds 2,500 to 3,000 | Worst 1% | Median | Split closings | Payload bytes |
| --- | --- | --- | --- | --- |
| Standard, seed 4, before; with other noise | 0.9431; 0.9436 | 0.9433; 0.9438 | 11,484; 12,046 | 1,938; 1,954 |
| Before, without the neighbors' limits | 0.9448 | 0.9449 | 11,610 | 1,965 |
| Before, publishing 2 rounds earlier and admitting all rows in the last step | 0.9425 | 0.9426 | 11,687 | 1,950 |
| After, with 16-bit indexes in proposals | 0.9440 | 0.9443 | 790 | 2,004 |
| Card testing, seed 3, before | 0.9231 | 0.9234 | 13,261 | 2,026 |
| After, with 16-bit indexes | 0.9270 | 0.9272 | 871 | 2,102 |
| Standard, seed 2, before | 0.9284 | 0.9291 | 12,694 | 1,923 |
| After, with one-byte gaps | 0.9315 | 0.9325 | 914 | 1,950 |

Two simulations of small alliances then failed. Relayed windows, which are zeros, had diluted the mean square
that limits a member's own sums, by an estimated 18%. `MEAN_SQUARE_FACTOR` therefore rose from 2 to 2.4. The tables above have 2.
With 2.4 and the late proposals, seed 2 has a worst 1% of 0.9358, 968 split closings and 1,973 bytes.

| Means of seeds 3 to 17 | Floods learned of 8 | Share at rounds 500 and 650, from 100 times the base rate |
| --- | --- | --- |
| Before | 6.2 | 0.384, 0.472 |
| After, with 2 | 5.7 | 0.367, 0.449 |
| **With 2.4** | 6.3 | 0.370, 0.443 |

That recovery is still slower, for an unknown reason. Both tests have little margin: the first one's bound failed on 3 of these
seeds before.

## Wrong guesses

- **That disagreement lowers the worst 1%.** It is within 0.001 of the median, so the loss is common to all members.
  The neighbors' limits cost about 0.0015, and two rounds of lag nothing measurable.
- **That the step holds could go.** With loss, ten traced cases had other causes: scores of 2.5 to 4.1 deviations for
  one window, the older window of a member that skipped a closing, and clusters that the trimmed mean keeps apart.

## Why the first design is not in the product

| Test | With the vote | Bound |
| --- | --- | --- |
| `test_one_member_barely_moves_a_rare_weight` | 0.82 | At most 0.5 |
| `test_alliance_unlearns_a_plausible_false_state[all return]` | 0.178 | Over 0.2 |
| `test_new_alliance_waits_for_its_reports_and_stays_calibrated[200]` | 0.795 | At least 0.8 |

In the first, the target's window closes in cycle 8, where it was only relayed before. The likely cause is that the young
alliance's coupling is one cycle old. The patch corrects that, but **was not run afterwards**.

**Without the vote, that test passes by its target's phase.** At `07a114b`, targets 9, 20 and 41 indexes lower move by 0.66 to
0.99, and one 3 lower by 0.22. A false step in an early, short window is followed by more short windows.

## Left

A score of 4.7 deviations toward *fewer* frauds, at a curvature of 0.3, raised a weight by 0.6 (lossy seed 9).
