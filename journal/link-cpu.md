# CPU of the links and the round's driver

## Problem

A round's timer callback took about 1,050 µs of 4,600 outside the update rule and the admission of
rows. The budget was 620. **The gain is about 10%: a miss.** The dial of the learner's own address met
its budget of 10 µs, and the maintenance thread missed its 15.

## Method

A signal handler sampled the Python stack and the instruction address every millisecond of CPU time.
Three clusters of 20 learners ran at the same time for 60 s on a shared machine, once: 34f6a4b, that
commit with the first change below, and with all but the last. A learner took 5,600 to 5,800 µs per
round there. No change touched the time in `recv`, `send` and OpenSSL, so each column is scaled to make
that equal. The factors are 1, 1.02 and 0.93, and differences under 15 µs mean nothing.

| µs per round | Before | Native streams | All |
| --- | --- | --- | --- |
| `recv`, `send` and OpenSSL | 356 | 356 | 356 |
| Other time around them | 257 | 233 | 223 |
| Decoding and accepting frames | 109 | 126 | 83 |
| Decoding payloads | 112 | 104 | 101 |
| Creating frames, with reachability | 68 | 63 | 42 |
| Clock and overlay | 73 | 78 | 48 |
| Driver, jitter, ledger, snapshot, polls for writes | 305 | 304 | 293 |
| **Sum** | 1,280 | 1,265 | 1,146 |
| Dial of the own address | 46 | 48 | 5 |
| Maintenance thread, without `malloc_trim` | 66 | 69 | 58 |

## Changes

| Change | Own gain, µs |
| --- | --- |
| One native loop reads all links, and one sends (`native/_streams.c`) | 25 to 35 |
| The fixed headers are decoded and encoded natively (`native/_wire.c`), with no `Release` object | About 30 |
| The reachability bitmap is converted only while a neighbor's differs | About 15 |
| Clock samples are averaged once per vote, and the vote is rounded without `round(x, 3)` | 25 |
| A dial of the own address that this process visibly accepted needs no TLS | 41 |
| File stamps without `pathlib`; a vote's information without `np.array` | Not resolved |
| A state is assessed once while the learner waits | None without faults; see below |

The wrong guess was that the Python layers around the sockets were a quarter of their cost, and that C
would remove it. The interpreter's loop fell from 55 to 20 µs there. But the C loop calls about forty
functions of the C API, `malloc` and `memcpy`, each cold and each costing 1 to 6 µs, on the same cold
objects of each link. The profile's "libpython" share is therefore not what native code can save.

Not tried:

- **A link's whole state in a native structure**, as in 0.2.0. It would move flow control and timeouts
  out of Python. Their whole cost is about 55 µs.
- **Drawing the jitter of many rounds at once**, for at most 20 µs. A simulated run and its control would
  no longer draw the same noise after a restart.
- **Polling the files every 1.5 s**, for about 20 µs. Rounds stop when the settings are 1.8 s old, so
  a poll that is 0.3 s late would delay them.

## Overload sustained itself

With 40 learners on two busy cores, one of two clusters took 7,750 µs per round, of which 2,000 were in
`assess_part`. Its learners kept requesting full states, and while one waited for a quorum it assessed
every leading answer twice per round. Results are now kept by the hash of both states, and a full state is
not first merged with the own. Afterwards 22 learners on one busy core took 5,600 µs, with under 45 in that
function. These are single runs, and the other cluster of the first run spent only 210 µs there.

Handshakes sustained it too. The overlay took a slow dial or a late frame for a failure, and dialed
substitutes. Now, while rounds start late, a learner has one dial in flight and four times the timeouts.
`experiments/link-cpu/measure_churn.py 60 40` starts 60 idle learners on one core. The variants ran at the same
time on different cores of a busy machine, and two were repeated on other cores:

| Lateness that counts | Active after 10 s | After 20 s | Failed dials in 40 s | Link ends opened (about 380 stay) |
| --- | --- | --- | --- | --- |
| None, as before | 3, 5 | 3, 5 | 3,442, 3,387 | 573 and still rising, 996 |
| 20 ms | 35 | 60 | 299 | 696 |
| **50 ms** | 32, 60 | 60, 60 | 321, 374 | 729, 672 |

The higher threshold is kept, because a false alarm slows the search across a partition. The three parts
were not measured apart. The simulator has no lateness, so it never takes this path. A context per peer
and direction is already cached, and one for all peers would weaken the pinning.

A subscriber's clock samples were never consumed, and grew until its link closed. They are now bounded.

## Rounds that seemed to be skipped and repeated

In random seed 40789, five members run no round in some ticks and two in the next, long after the
faults end. Their schedule rounds are consecutive: there was no skip or repetition in the last 450 rounds of
that seed or the next eight. Those five drifted by 500 ppm for 89 rounds, which leaves them 0.045 rounds
ahead of the simulator's tick, too little for a phase correction. A jitter below that, 6% of them, puts a
deadline into the previous tick. The run has 6 to 8%.
