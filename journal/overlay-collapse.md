# Slow syncs made the overlay collapse

## Problem

With 1,300 learners on 32 cores, each opened 55 links instead of 14, and the gain share was 0.02 ([time-profile.md](time-profile.md)).

## Cause

The guess was that late frames close links, whose handshakes make more frames late. **That was wrong.** A lack of CPU time alone starts no such loop.
These are single runs of the benchmark on two cores, with 300 rounds, or 200 in the last:

| Learners | Links opened per learner | Rounds on time | Gain share | Ack p99 |
| --- | --- | --- | --- | --- |
| 75 | 11, all before genesis | 94% | 0.69 | 2.5 s |
| 110 | 10.5, nearly all before genesis | 85% | 0.54 | 49 s |
| 160 | 12 in its first 100 s | | | Not drained after 420 s |

The profile also had 73% of the learners blocked in the kernel. A ledger write of over 3 s makes a learner `storage_failed`, which told its neighbors that it contributes nothing.
They dialed substitutes, which had the same disk and so the same state a second later. Learners without a neighbor then joined again, with six full states each.
Syncs of 4 s reproduce the count of links. The large run kept no logs, so that it had this cause is an inference.

## Fix

A learner whose writes are only slow stays a contributor, until it has had no reserved round for 30 s. A failed write still ends that at once.
Independently, a budget limits the dials that open links, so that no other cause can start such a loop.
While its own writes are that slow, a learner also keeps its neighbors and probes nobody: it could not use a substitute.

70 idle learners on two cores, whose syncs are all delayed. Each figure is one run:

| Variant | Syncs of 4 s for 21 s: links opened per learner; CPU at the peak | Syncs of 8 s for 49 s |
| --- | --- | --- |
| Before | 45, 49; 3.5 times the usual | |
| The budget alone, with no time to stall | 59; 4 times | |
| A contributor for 30 s, and the budget | **0; 1.2 times** | 295 in the simulator |
| Also the budget of an overloaded host while stalled | | 63; 5 times, after the disk had recovered |
| **Instead, it keeps its neighbors** | | **3.5; 1.2 times** |

The budget alone gained nothing here: the loop needs only one dial per learner and second. It stays as a bound for overloaded hosts.

## What remains

A slow disk still costs accuracy, because a learner without a reserved round leaves its neighbors' averaging. In the simulator, 24 members had slow syncs from round 100 to 300.
At round 600, the gain share was 0.879 without the fault, 0.852 with syncs of 4 s, and 0.811 with 8 s (seed 1, epsilon 16). No row was lost.
A reservation of 100 rounds instead of 29 gave 0.864 and 0.834, so it recovers only a third of that, and a crash would skip more rows. Over more seeds and rounds, the loss is [only a delay](disk-tail.md#slow-syncs-cost-time).
