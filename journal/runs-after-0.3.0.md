# Full-size runs after 0.3.0

## Accuracy

600 real learners on six 8-core machines, one run each. The present figures, in docs/concepts/accuracy.md, are from 4db2ae2.

| | 0.3.0 | 4db2ae2 | Target |
| --- | --- | --- | --- |
| Standard, mean of seeds 0 to 2 | 0.929 | 0.935 | 0.94, missed |
| Card testing | Not run | 0.870 | 0.88, missed |
| `uneven` | 0.627 | 0.653 | 0.62 |
| Epsilon 1, seed 0 | 0.881 | 0.880 | No lower, missed |
| 32 members, seed 0 | 0.873 (0.860 to 0.873) | 0.866 | No lower, missed |
| A delay of 20 s, below prompt labels; above held rows; seed 0 | 0.023; 0.054 | 0.014; 0.049 | 0.04; 0.08, missed |

At 9e29322, with the new limits but no group alarms or field priors, seed 0 gave 0.940, with an acknowledgement
p99 of 159 ms. Three runs of 300 rounds were void: the learners of the two examined started about 50 s after genesis.

Two fault-free runs had P5 reports. On card-testing seed 1, one member went back by 0.99 to the content of 210
rounds earlier, for at least 30 rounds. With a delay of 20 s, three members went back by 0.14 to 0.44 to the content of
10 to 25 rounds earlier. The cause was not found. A guess: one learner applies a large step that its neighbors
do not, and the merge undoes it.

Of the random seeds 20000 to 20399, these failed, all on P5's content: 20170, 20193, 20229, 20249, 20285, 20345,
20357, 20374 and 20376.

## Cost

1,000 learners for 200 rounds on one quiet 32-core machine, three alternating runs each. 0.2.0 alternated with
63a13e5, on another such machine.

| | 0.2.0 | 0.3.0 | 4db2ae2 |
| --- | --- | --- | --- |
| CPU per round, ms | 2.5 to 2.6 | 3.9 to 4.2 | 4.5 to 5.0 |
| Acknowledgement p50 | 3 ms | 7 to 18 s | 1 to 4 s |
| Acknowledgement p99 | 8 to 24 ms | 13 to 32 s | 5 to 29 s |
| Score p99 | 5 to 10 ms | 0.3 to 0.4 s | 1 to 29 s |
| Rounds on time | 100% | 90% to 93% | 66% to 96% |
| Rows shared | | 8% to 11% | 24% to 53% |
| PSS, MB | 21 | 24 | 30 to 33 |

0.3.0 waits for the disk, so it processes fewer rows, and its CPU figure is for less work. 4db2ae2 runs out of CPU.
Its slowest run had three violations, which were not read. The flatter request and round paths gained about as
much as the refits, the information rules, the group sums and the spreading of the cycle added.

## A false warning after a crash

Rows between a crashed process's last logged watermark and its reservation count as skipped, although it may have
shared them. They also counted as recent skipped rows, so an idle learner kept a warning that sharing had been
paused. A browser test caught it in some of its runs. They now count in the totals only.

## Measured before 0.3.0, and not repeated

### 200 machines

1,000 learners ran once for 3,000 rounds on 200 one-core virtual machines in three sites, with round trips
of 30, 55 and 80 ms, 1% loss on the longest path, and MTU 1500. Traffic went through tunnels on the same
cores, whose speed varied up to twofold. Ten machines lost power, one site was cut off four times for 8 s,
and another for 60 s. The checker found no violation, and the worst 1% had a gain share of 0.947.

| Figure | Target | Measured |
| --- | --- | --- |
| Acknowledgement p99 in the worst 10 s after a heal | 50 ms | 178 ms; about 32 without faults |
| The same with a flapping partition | 100 ms | 222 ms |
| Rounds on time | 99.9% | 99.65% |
| Restart to first acknowledgement, five learners at once on a core | 1 s | 1.7 s |
| Rounds from a heal to agreement | 250 | 50 |

A heal costs a burst of TLS handshakes, during which a machine's five learners compete for its core.

### Roster size

In simulation, bytes per round are the same at 1,000 and 3,000 members, while CPU time rises by half and
memory by 160 kB. At 10,000 members the overlay takes 72 µs per round and 400 kB; whole learners were not
run at that size. [The journal](peer-transport.md) has the method.
