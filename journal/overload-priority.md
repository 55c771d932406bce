# Rounds come first under overload

## Problem

1,000 learners on 32 cores shared 5%, 80% and 22% of their rows under 0.5.0, with gain shares of 0.04,
0.72 and 0.17 after 300 rounds (seeds 42 to 44). A producer that fell behind sent one request per round
of its backlog, which took all spare CPU time, and its rows were late. [Later instants](later-instants.md)
share those rows, but a late round mixes nothing, so the model still collapsed.

## Options

Each line is one run of 200 rounds on two cores of a busy host, for seeds 1; 2. The host's speed varied
by more than some of these differences. All have a producer that merges its backlog, and share late rows.

| 105 learners | Rounds on time, % | Gain share of the worst 1% |
| --- | --- | --- |
| No pacing | 39; 35 | -0.01; 0.00 |
| One refit per minute | 46; 51 | 0.03; 0.00 |
| Also one batch write per round | 49; 44 | 0.02; 0.01 |
| Instead one per 0.5 s | 66; 52 | 0.27; 0.06 |

| 95 learners, one refit per minute | Rounds on time, % | Gain share | Ack p99, s |
| --- | --- | --- | --- |
| One batch write per 3 rounds | 81; 59 | 0.39; 0.04 | 8; 13 |
| An interval that follows the late rounds | 93; 92 | 0.37; 0.22 | 23; 35 |
| **The same, with requests of 3,900 rows instead of 2,000** | 92; 91 | 0.43; 0.31 | 18; 19 |

The fixed interval of 0.5 s was also run with 1,000 learners, alternately with the runs above. It reached
0.68, 0.65 and 0.17. In the third, a round cost 5.3 ms instead of 4.2, and a third of the rounds were late.

The chosen design, alternately with 0.5.0, which had its own load generator (1,000 learners, 300 rounds, seeds 52; 53; 54):

| | Rows shared, % | Gain share | Ack p99, s | Score p99, s | Peak disagreement |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.4; 7.1; 7.5 | 0.00; 0.39; 0.22 | 59; 7.9; 4.2 | 13; 0.03; 0.02 | 0.02; 0.24; 0.15 |
| With later instants, merging and pacing | 100; 100; no result | 0.76; 0.80 | 2.4; 2.7 | 0.22; 0.22 | 0.34; 0.40 |

The last run was ended after 600 s, twice the usual duration, and its cause was not traced. Its virtual CPUs waited 5,372 s for the host's, against
1,015 s in 0.5.0's first run and at most 23 s in the others. Scores are slower and the disagreement is higher than in 0.5.0's calmer runs, which shared few rows.

## Decision

A fixed interval sheds no load: merged requests still carry twice the live rate, so a backlog takes whatever
CPU time the rounds leave, and more. The interval therefore grows by a round with each late round, and
shrinks by a tenth with each other one. The cost is the acknowledgements' latency, and a producer that
does not merge falls further behind until the overload ends.

The first version delayed all writes of the batch log in the daemon. That was wrong: snapshots use the same
log, so a snapshot waited after each batch, and its round showed that one had arrived. The pacing is now in
`core/pacing.py`, where it applies to batches alone.

A refit thread with a low scheduling priority was rejected without a run: it would be preempted while it
holds the interpreter lock, and stall the round.

The load generator merges with the client's `merge_batches`. It records the batches of each request, so it
repeats a request exactly after a rollback, and each batch's latency counts from its own due time.
