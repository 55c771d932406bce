# Model ids, their history, and replicas

**Problem.** One `round` labelled 22 scores of one row, from 0.005 to 0.207, because the local model changes with every batch and had no
version. No decision could be reproduced or rolled back, and every authorization depended on one process.

## What to store

A model is 80 kB. At 1,500 rows/s it changes at least five times a second. Only the last option was built, so the figures of the others are arithmetic.

| Option | Cost | Why not |
| --- | --- | --- |
| Store every model that scores | 400 kB/s, so 1 GB lasts 42 minutes | Too short to be a history |
| Score with a version that is published every T seconds | 80 kB per T | An acknowledged batch would not be in the next score, which producers and the checkers rely on |
| Score live, and store a model every T seconds | The same | Most ids could not be reproduced |
| Store differences | Whole models after each refit and each change of the snapshot | Barely cheaper, and a read replays a chain |
| **Score live, and store the parameters that the scores read** | 6 bytes per field of a scored row, and at most about two whole models per id | Such a model reproduces its decisions, but cannot be pinned |

So that there is something to pin, some models are stored whole: every export, and local ones from a token bucket. Its burst of 16 lets
an operator who tries the feature pin any id that they have just seen. Replicas ask for a model of at most 30 s, so any number of them share one entry.

The id is XXH3-128 of the specification's hash and the float32 parameters, and is computed only when a request needs it. Nobody gains from a
collision, and a cryptographic digest would be in the path of a score. The learner, a replica and `Scorer` share one summation, so their probabilities are equal bit for bit.

The history is written a second later, on its own thread, because scores must continue on a stalled or full disk. A crash therefore loses that
second. Models that leave the learner are written first. The pin has its own file, so that neither the size limit nor a damaged history can end it.

## Measured cost

Three learners took 300 rows per round for 80 s, beside three of the previous commit on the same two cores. Each cell has three runs.

| A learner that | CPU per round before, ms | After | Written per round before, kB | After |
| --- | --- | --- | --- | --- |
| Never scores | 4.10, 3.95, 4.08 | 3.93, 4.18, 4.25 | 401, 403, 409 | 404, 405, 405 |
| Scores 16 rows with the snapshot every 10 s, as each in the benchmark does | 4.05, 4.20, 4.18 | 4.13, 4.25, 4.23 | 406, 408, 409 | 406, 403, 403 |
| Also scores 20 single rows/s, as one in 53 does | 5.73, 5.88, 5.98 | 6.40, 6.58, 6.68 | 403, 407, 408 | 414, 411, 413 |

The first two rows are within the noise. The third is 0.17 ms more per score: per round about 0.19 ms for new vectors and ids, 0.16 ms to record
the reads with cold caches, and 0.22 ms for the commit of each second. A longer write delay would save part of the last, and lose more in a crash.

## Replicas

A replica holds only the local or pinned model. Following the snapshot too would need the monitor token on every scoring host, and double the history.
A model that the replica cannot save still scores, since it may be the pin that undoes a bad one. The file's modification time carries the age across a restart.
The latencies are in [throughput.md](../docs/reference/throughput.md#replicas). The cause of their p99.9 was not traced; a replica's start shares the two cores.
