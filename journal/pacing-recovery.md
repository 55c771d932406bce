# The pacer throttled a host that had time

## Problem

With 1,000 learners on 32 cores, the acknowledgement p99 was 7 to 99 s while 13 to 22% of the cores were idle. The main job, with half of the cores idle, had 9 s on a busy host.

## Cause

1. Each round that was 50 ms late cut the rate of batch writes by 30%, and each other round added 0.004 writes per round. So a spike of 2 s left one write in 40 rounds, and the way back took 24 s however idle the host was.
   Every benchmark starts with such a spike: 1,000 learners take a million page faults in the three seconds around genesis.
2. Lag counted as overload. After a spike, learners wait for each other's frames, and the lag drains slowly although cores are free.

## Decision

A round's *delay* is its wait for a core, or its lag beyond one round if that is more. Under overload, the rate falls by 1.5% per 10 ms of delay, and by at most 30%.
It rises by 0.03 in a round with under 2 ms, which happens about as often as the cores are idle: in 30 to 50% of the rounds with 16% idle, and in 1% with none.
A saturated host thus keeps the earlier equilibrium, and an idle one recovers in a few seconds. The highest paced rate is one write per round instead of one in two.

Refits had a credit that was full at all learners by the time that their refits fell due. Each learner now has its own cycle in 300 rounds, which needs no credit. That was not measured by itself.

## Results

`meshwell bench --members 1000 --rounds 300 --seed 142` on 32 otherwise idle cores, once each. **The runs differ in the host's load and in other changes**, above all to the disk's writes after the first.

| | Cores that the host took | Ack p50; p99, s | Gain share | Peak disagreement | Score p99, s |
| --- | --- | --- | --- | --- | --- |
| `85ff0c8a` | 15% | 1.3; 7.1 | 0.768 | 0.42 | 0.10 |
| The new rule, with the whole lag as the delay | 6% | 0.033; 3.2 | 0.773 | 0.27 | 0.75 |
| **As chosen** | 1% | 0.005; 1.09 | 0.781 | 0.20 | 0.07 |

The target of 1 s is missed. In the last run, the p99 of each second is over 1 s only in the first six. A producer has one request in flight, so a batch waits for up to two intervals.

Each change by itself, on two cores of a busy machine with tmpfs, epsilon 14 and 200 to 250 rounds. A column ran at the same time, once, on cores whose speeds differed by about a tenth.

| Ack p50; p99, s | 80 learners | 106 | 108 |
| --- | --- | --- | --- |
| The earlier rule, with [weights](weighted-pacing.md) | 0.8; 3.9 | 1.6; 6.7 | |
| The new rule, by lag | 0.2; 3.0 | 1.6; 7.8 | 1.3; 5.8 |
| By the wait for a core alone | 0.2; 1.2 | | 1.8; 7.4 |
| The same, starting at one write per round, with 1% per 10 ms | 0.2; 0.9 | | 4.5; 19, and rounds were skipped |

The chosen mixture had 0.1; 1.1 with 80 learners in a later run, and 11; 24 with 108 on slower cores, where it skipped rounds in the first 20 s.

**Cost.** Fewer batches are merged, so a busy host does more work: 3.8 ms per round instead of 3.4 with 80 learners. A host at its limit sheds load a few rounds later.

## Tried and dropped

| Variant | Outcome |
| --- | --- |
| No memory: the interval follows the lag, from 1 round at 0.1 s to 40 at 0.5 s | The cores stayed full and the lag at 0.3 s, since retries cost 0.25 ms per round. The score p99 was 10 s instead of 0.8. |
| The same with a smoothed lag and lower limits | With 102 learners, a peak disagreement of 0.38 to 0.68 instead of 0.15, and no shorter acknowledgements. The earlier rule was favored there, because it was still pacing from the start of the processes. |
| `SCHED_BATCH` for the refits' thread, for all other threads, or for the process | No effect. During a refit, 5% of a saturated learner's rounds wait over 250 ms to start, probably for the interpreter lock. |

A wrong guess was that a lag under 1 s is free, so that idle cores prove needless throttling. A saturated host spends about a tenth more CPU time on the same work.

**Tests.** `tests/core/test_pacing.py` and `tests/core/test_overload_detection.py`.
