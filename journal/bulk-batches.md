# Large and resent batches beside scores and small batches

## Problem

While 24 producers sent batches of 50,000 rows, a live producer's 300 rows waited for 1 to 2 s. While they resent those rows, it waited for 15 to 22 s.
Scores should keep a p99 of 25 ms. **They do during a resend, and miss it by up to 13 ms during new rows.**

## Result

`python benchmarks/bulk_load.py --batches 24`, alternately, three runs each. The learner and all clients shared four cores of a busy Xeon virtual machine.

| | Before, at `280a101a` | After |
| --- | --- | --- |
| New rows: score p99, ms | 79, 67, 76 | 28, 26, 31 |
| New rows: small batch p99, ms | 1,613, 1,477, 2,035 | 223, 248, 211 |
| New rows: thousand rows/s | 351, 377, 298 | **287, 258, 262** |
| Resend: score p99, ms | 50, 48, 52 | 19, 19, 19 |
| Resend: small batch p99, ms | 15,505, 21,793, 17,650 | 107, 156, 146 |
| Resend: thousand rows/s | 66, 50, 58 | 93, 76, 92 |

With `--batches 36`, two runs had a score p99 of 27 and 38 ms during new rows. New rows load a fifth more slowly, probably because
commits and steps are smaller. One producer of 10,000-row batches reached 582 and 550 thousand rows/s against 508 and 825, which shows only the noise.

## Causes and changes

The changes were made in this order. Their own figures are single runs of an earlier benchmark, and show only large effects.

| Cause | Change | Own effect |
| --- | --- | --- |
| One commit looked up and applied 200,000 rows, and small batches shared that limit | `BulkLookup` on its own thread, commits of 50,000 rows that alternate with the others, and a separate limit | Small batch p99 in a resend: 9.3 s to 0.29 s. With stored transactions: 31 s to 0.13 s. |
| The event loop waited 1 ms for the GIL after each system call | A switch interval of 0.2 ms | Score p99 in a resend: 45 to 17 ms. No gain for new rows. |
| Four of five parsed bodies were then refused | A body over 1 MiB is refused before it is parsed | Not resolved |
| One iteration of the event loop read megabytes from every upload | An upload pauses after each large read, and the oldest resumes first | Score p99 in a resend: 84 to 17 ms |
| Steps of 50,000 admitted rows took 12 ms | 10,000 rows, and 2,000 instead of 4,000 for applying a batch | The longest applying step: 1.6 to 1.2 ms |

What remains for new rows is one stall of 40 to 60 ms per cycle. The gate takes all due rows from the buffer and removes the marks of their later instants
in one step, and that is 300,000 rows here. Dividing it would change the path that the proof covers. Larger arrays, for fewer NumPy calls, gained nothing.

## The lookup

A lookup beside other commits must give the result that it would give just before its write.

- The table of new ids is not frozen meanwhile, so the older ids are a fixed set. Checkpoints keep obsolete segments until it has ended.
- A commit changes only the results for its own ids. If they meet the lookup's ids, or the lookup failed, it is repeated on the log's thread.
- A small batch can be slow too, because the store of transactions has no filter. So a producer whose last batch searched over 32 ids uses the same path.
  Its first such batch still delays the others.

| Option | Outcome |
| --- | --- |
| Slices of ids between the log's writes | Each slice would scan every small segment of the store again. Not built. |
| The queue of segments | A new file's batches would wait for each flush. Not built. |
| One lookup per commit of 50,000 rows | A resend fell from 110 to 48 thousand rows/s in one run. One lookup now serves up to four commits. |

The first version let any batch overtake a large one. A reader of the proof showed that one more row, which made a batch large, then decided
which copies of 2,000 other ids entered the sums. Now a batch waits if it shares an id with an earlier one.

## Wrong guesses

A recurring stall of 120 to 200 ms seemed to be a checkpoint. It was the benchmark's first request, before the load, and probably its own garbage collection.
