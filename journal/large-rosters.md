# Costs that grew with the roster

`python benchmarks/large_roster.py` runs one real learner whose roster refuses all connections. One run each, on a shared machine:

| | 600, before | 600 | 5,000, before | 5,000 |
| --- | --- | --- | --- | --- |
| CPU per round, ms | 3.4 | 2.0 | 17.7 | **2.5** |
| Status, kB | 11.5 | 7.2 | 77.5 | **8.2** |
| Refresh of reachability, s (computed) | 9.6 | 4.8 | 48 | **4.8** |

## The search for neighbors

An isolated learner scanned every failed member in every round. A search now ends after 64 members in each direction. A side with 5% of the members then finds a neighbor
in 96% of the directions. Beyond that depth, the probes of a paused learner dial the roster in turn, and the nearest linked member is selected.
The cost: if under 2% of 5,000 members run, they take minutes to find each other, where refused dials took 20 s.

A heap of redials by due time was rejected without a run. With a limit on dials it redials all members equally often, so a heal would link distant ones first.

## Reachability

Frames had one page of 512 slots, and each page took an epoch. The quorum forgets after 11 s, so a large minority went on training.
Frames now carry the whole bitmap, but only when it has changed, and otherwise at 64 bytes per round. A bitmap of over 128 bytes is compressed.
In a simulation of the flood alone, it ends after 8 rounds at 5,000 members, and costs these bytes per learner and round:

| | 600 | 5,000 | 1% absent | A quarter absent |
| --- | --- | --- | --- | --- |
| Pages | 390 | 390 | 390 | 390 |
| The whole bitmap when it changes | 281 | 1,484 | 1,484 | 1,484 |
| **Compressed** | 273 | 502 | 655 | 905 |

## What sent 34 kB per round

A run of 5,000 real learners for 1,500 rounds, with a partition, sent 34 kB per round. The main job sent 12.6. The simulator ran 32 members with the noise
that gives their sums the SNR of 600 or 5,000 members (seed 1). It therefore lacks the mixing error of 5,000, but losing 5% of the frames added almost no states.

| kB per round | Rounds 0 to 50 | 200 to 250 | 550 to 600 | The 200 rounds after a heal |
| --- | --- | --- | --- | --- |
| SNR of 600 | 69 | 20.5 | 9.4 | |
| SNR of 5,000 | 69 | 23.4 | 11.6 | 43, of which 29 are full states |

So there are three causes. A young alliance closes more windows, so a shorter run has a higher mean. A higher SNR closes a fifth more. And after a heal, every member
requested all its neighbors' states every three cycles: 37 states, or 6 MB. A heal opened only 5 links per member, so handshakes were not the storm.

The interval between requests now triples during a recovery, which leaves 18 states, and 27 kB per round. [Certified versions](certified-versions.md) sent three differences with 70 kB in all.
On real processes, 24 learners on two cores had an acknowledgement p99 of 37 ms after a heal even before that change, so the 6.6 s of the large run were not reproduced.

## When nobody contributes

Exhausted members, or ones that wait for a column decision, redialed each other without end: 160 links per learner in 100 rounds, among 40 simulated members.
A member that shared nothing is now redialed only in every 25th round, which leaves 16. To delay each such member's redial by 300 rounds left 80, because only the end that closed the link knew of the delay.

## A new version

A signed version with one more member took 308 ms of CPU at 5,000 members, and left 10.5 MB. It now takes 221 ms and leaves 4.6 MB (one run each): unchanged cards skip the checks of succession,
only the newest copy is decoded, and not even that if the process has just written it. About 25 ms of it, for the rings, are on the event loop.

Verifying all 5,000 cards takes 2 to 3 s. `apply` does that in its own process, and a signed version verifies its changed cards on another thread. Rounds wait only for a file
that was copied into place and has thousands of new cards. That stays, because the file may hold a revocation.

The roster itself takes 9 MB more than one of 600 members, 5 MB of them for its cards. Not done: to read certificates from the file on demand, which the event loop must not do.

## 5,000 real learners

One machine runs at most 1,000 learners on time, and the simulator has no sockets or disks. The question for 40 machines of 8 cores: with wide-area delays, a partition, a power loss of four machines and a signed
roster change, do 5,000 learners keep every promise, and what do they send and how long do their requests take? It is asked once to find faults, and again on the release's code.

Each run has 1,500 rounds, a share delay of 5 s, three sites with round trips of 30 to 80 ms, and 0.1% loss. A quarter of the members are cut off for 58 s. Meanwhile a tenth lose power for 10 s, and a signed version adds a member.

| | 40 machines, `34805daf`, seed 81 | 80 machines, `34805daf`, seed 82 | 80 machines, `4de36513`, seed 84 |
| --- | --- | --- | --- |
| CPU time that the machines' hosts took | 1 to 18%; 37 to 43% at three machines | 0 to 11%; 26% at one | 0 to 24%; 32 to 58% at five |
| Members with a record | 4,500 | 5,000 | 5,000 |
| Gain share | 0.899 | 0.956 | 0.949 |
| Rows shared | 94.9% | 98.6% | 97.5% |
| Rounds on time | 80% | 99.2% | 98.0% |
| Sent per round, kB | 71 | 25 | 29 |
| The survivors' worst 10 s: acknowledgement p99; score p99, s | 146; 19 | 8.1; 5.1 | 34; 14 |
| Peak disagreement | 0.77 | 0.28 | 0.37 |
| Violations, all of P5 | 14 | 6 | 0 |

**The first run measured overload.** With recording, a learner took 7.1 ms per round there. Four machines fell so far behind that they had not finished after twice the run's length, and their members lack a record. So the second run has twice the machines.

**In the second, requests are slow only while all learners of a machine do the same work.** Outside those 30 s, the median machine had an acknowledgement p99 of 8 to 22 ms in every 10 s. When the signed version arrived, it had 1.2 s:
62 learners each hash the roster of 5 MB, and write two copies of it. The machines that had been cut off did that, their handshakes and the transfers of states at once, which filled their cores for 10 s.
The version had reached all 5,000 members 32 s after its publication, and 16 s after the heal.

**One member that was cut off went back by 0.7.** It published a step in the seconds before it paused, and the heal undid it. Reachability takes up to eight cycles to drop the other side, so only a lag of eight cycles on every snapshot would exclude that. That was not tried.
The sixth violation is a disagreement of 0.154, against the bound of 0.15, 600 rounds after the heal.

**The third run has [lagging rounds](lagging-rounds.md).** Its hosts were much busier, so it does not compare the latencies of the two designs. Its busiest machine, which lost 58% of its time, finished with the others,
where those that lost 40% in the first run did not; but it had half as many learners. The member that goes back depends on the timing of a step, so one run without it shows no fix.

In the second run, the rows that were not shared equal 42 s of the feeds that lost power, whose backlog is late after a crash. 25 kB is the mean of a young alliance with a heal; a run of 600 with the same length and faults was not made.
