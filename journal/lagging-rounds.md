# Late rounds lag instead of being skipped

## Problem

1,500 learners on 32 cores learned nothing, left a quarter of their rows unshared, and broke promises ([time-profile.md](time-profile.md)). Overload should cost only latency.
**That target is still missed.** The change helps in most runs near the limit, and makes a collapse less harmful. It does not prevent one.

## Cause

230 learners on four cores with epsilon 14 reproduce it: a gain share of 0.04, 90% of the rows shared, and 46 violations. 190 learners on eight cores, which are not overloaded, reach 0.87.
A trace of each learner's rounds showed:

| Finding | Collapsed | Not overloaded |
| --- | --- | --- |
| Rounds that ran. One that began after its 200 ms was skipped, and a skipped first step loses the cycle. | 50% | 100% |
| Neighbors mixed per round | 0.3 | 5.9 |
| The averaging's inflation of the variance | 50 to 120 | 1.0 |
| Rounds that sent a full state | 10 to 15% | 0 |
| The phase correction. Learners that skip rounds all see each other as behind, so it drifted. | Up to 8 rounds | |

The pacing of batches could not help: 3,900 rows in 15 rounds are 87% of the live rate. All learners also refitted in the same round, 300 rounds after the overload began.
Link churn was a wrong guess: a few links opened in a minute. Diverged states sustain the overload, since assessing the neighbors' leading votes then takes 0.55 of 3.3 ms per round.

## Design

1. A round up to 1 s late runs for the instant of its deadline (`core/round_timer.py`). The core sees a punctual clock, as if the process had been preempted after reading it.
2. If the learner has waited for a core in the last 3 s, a round waits for its neighbors' previous frames. No neighbor can cause that condition, and a minority cannot hold the learner behind the majority.
   Each retry is at a random time, so a frame's arrival does not start a round.
3. The rate of batch writes falls by 30% with each late round, and rises additively, between one in 2 and one in 40 rounds. Writes and refits have a random phase.
4. An overloaded learner that has skipped a round defers its rows, applies no sums, holds its phase, and requests few full states.

## Results

The machine's speed varied by over a third with other programs, so only simultaneous runs compare. Each pair is `34805daf`; `4de36513`, on four cores each, for 300 rounds.
The second also has other changes of that hour. The cores were swapped for seed 12.

| Learners, seed | Gain share | Peak disagreement | Score p99, s | Rows shared, % | Violations |
| --- | --- | --- | --- | --- | --- |
| 170, 13 | 0.873; 0.904 | 0.20; 0.16 | 0.50; 0.37 | 100; 100 | 0; 0 |
| 170, 12 | 0.817; 0.862 | 0.36; 0.20 | 0.77; 0.19 | 100; 100 | 0; 0 |
| 170, 11 | **0.755; 0.660** | 0.38; 0.50 | 0.94; 0.77 | 100; 99.5 | 0; 0 |
| 230, 2 | 0.013; 0.019 | 0.35; 0.34 | 202; 31 | 78; 84 | 97; 3 |

In the third pair the new code is worse. It lagged by 0.5 s for the first 24 s, and acknowledged a fifth of the live rate meanwhile. The retries probably prolong that: they cost up to 0.6 ms per round.

`meshwell bench --members 1500 --rounds 300 --seed 74` on 32 otherwise idle cores, once each, with the trace enabled:

| | Gain share | Worst during the run | Rows shared | Violations |
| --- | --- | --- | --- | --- |
| Before, without the trace | 0.27; -0.01 | | 100%; 75% | 0; 43 |
| With 1 to 4, but applying the sums, and for 15 rounds after a skip instead of 50 | 0.02 | -0.56 | 94% | 9; those listed were snapshots that went back by 0.11 to 0.15 |
| **As released** | -0.01 | -0.06 | 93% | 1, a snapshot that went back by 0.00085 |

A learner has 4.3 ms per round there. With all hardware threads busy, a young alliance's rounds alone take about 3.5, and other threads and the test bed take the rest.

Each part by itself, in single runs at different times:

| Change | Effect |
| --- | --- |
| 1 and 2, with 190 learners | 5.9 neighbors mixed instead of 3.4 to 5.8, and a gain share of 0.83 instead of 0.77. With 230, it still collapsed. |
| Also 3 and the first version of 4, with 230 learners | It recovered after 20 s and reached 0.75, once. The pair above did not. |
| Without 1, in the test's model of waits for a core | About 90 of 1,500 rounds are skipped instead of none |
| Without 2, there | 97% of the links are mixed instead of over 99% |

## Tried and dropped

| Variant | Outcome |
| --- | --- |
| Write paced batches in the round's last 30%, which has no deadlines (`experiments/lagging-rounds/batches-in-transit-time.patch`, with 1 and 2) | Equal in one pair, and worse in another |
| Wait only if two or three neighbors are missing | Cheaper, and recovered sooner in one pair, but mixed 1 neighbor instead of 1.7 in a collapse |
| Retry within 0.2 or 0.8 rounds, instead of 0.5 | Not resolved |
| A scheduler slice of 20 ms | Rounds are preempted less, but mix no more reliably |
| After a skip, sleep until the next cycle | 1.6 neighbors mixed instead of 2.4 |
| Do not restart the short interval between state requests when members keep returning | No effect in a simulation of 160 members, 16 of which paused repeatedly |

## What remains

- A skipped round saves little CPU time, because its stages still run. Learning beyond the limit needs a cheaper round, or cycles that all members agree to leave out.
- Windows still close while their sums are refused, so the rows that were already in them reach no model, and no count shows that.
- The agreed time is read once per cycle, so a round that is 2 s late can count as a pause of 3.4 s. That probably causes the late and skipped rows of a collapse.
- Scores wait for a core, and behind each other on one connection. Batches do not hold the event loop for long, so a queue of their own would not help.
- The profile of a young round is flat: 0.65 ms for frames, 1.2 for the rule's stages, and nothing else above 0.2. No CPU time or write was saved.

## Beside release 0.5.0

`meshwell bench --members 600 --rounds 1000 --seed 83`, alternately on one machine of 32 cores. No run had a violation.

| Three runs each | 0.5.0 | `3fd90d81` |
| --- | --- | --- |
| The virtual CPUs' wait for the host, s | 3,699; 200; 48 | 1,249; 580; 523 |
| CPU per round, ms | 4.78; 3.25; 3.10 | 4.04; 3.86; 4.07 |
| Gain share | -0.041; 0.933; 0.936 | 0.930; 0.929; 0.931 |
| Rows shared, % | 0.2; 100; 100 | 100; 100; 100 |
| Rounds on time, % | 93.9; 99.99; 100 | 99.90; 99.98; 99.91 |
| Acknowledgement p99, ms | 83,000; 68; 83 | 775; 715; 601 |
| Score p99, ms | 1,480; 6.3; 5.2 | 21; 19; 16 |
| Sent per round, kB | 14.6; 16.5; 16.2 | 19.0; 19.1; 19.2 |
| Written per round, kB | 15.4; 27.2; 27.1 | 23.0; 23.5; 23.7 |

**The median round costs 1.24 times 0.5.0's, and the tails are worse than in its two calm runs.** The host was busier during the new code's runs than in those two, so how much of that is the code's is not resolved.
