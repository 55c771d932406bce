# What the trees' fits cost

## The problem

At 1,500 rows/s with `card_id`, a member with the defaults took 32 ms of CPU time per round, eight times the benchmark's. Fits ran for a tenth of the time, which is 20 ms per round.
Each read all stored rows twice, built a second card index, and took 9 s for 1.8 million rows, or 19 s for a million rows and 460 trees. Merges of the labels took another 0.4 to 1.7 ms.
[The arrival path](arrival-path.md) had the rest.

## The floor

A fit from the store must read, check and merge each row of the cards that it samples: 63 bytes, or about 0.1 µs. A tree adds 20,000 rows × 35 features to
histograms about 2.5 times, and moves 300,000 rows to their leaves, which is about 1.5 ms. So the two fits above need about 0.3 and 0.9 s.
Twice the benchmark leaves about 1 ms per round for fits. That is one fit per minute at the floor, so the interval has to follow the cost.

## What each change gains

CPU seconds, from profiles on a busy machine, whose repetitions differ by up to a third.

| Change | 1.8 million rows, no trees kept | 1 million rows, 460 trees |
| --- | --- | --- |
| Before | 9.0 | 18.9 |
| Trees in C: subtraction of histograms, systematic sampling, vector operations on columns. The folds return their logits. | 0.9 → 0.25 | 17 → 1.5 |
| Offsets: native sums in float32, and an end at 1 nat per grouping | 3.2 → 0.15 | 3.1 → 0.2 |
| Edges from 8,192 rows of each label, and native bins | 1.4 → 0.05 | 1.7 → 0.05 |
| One read. It counts the rows and days while it samples with a guess of them, and repeats if the guess was wrong. | −1.5 | −1.3 |
| Larger reads, no sort of three keys for a whole part with one tie, a table of id prefixes before the search for frauds | 2.6 → 0.9 | 3.0 → 0.8 |
| The index is built again only if no row is pending, or its days change | −0.3 | −0.1 |
| After | 1.3 to 1.9 | 2.5 to 2.9, with 420 trees |

- **A fit reads only the cards that have 30,000 frauds.** The store is sorted by the card's hash, so those are a prefix of each segment. Before, it read all rows and dropped frauds by their ids.
  With the 500,000 frauds that a learner remembers, it reads 6%. A replaced copy can belong to a card outside the prefix, and its values could reveal its label. So a fit that finds a replacing copy reads all cards.
- **A merge of labels** resolves only the ids of the new statements: 213 → 47 ms for 500,000, and 2.7 → 0.7 ms for 6,000. It runs at most once a second.
- **Memory.** Collecting the sample in growing buffers, and binning one feature at a time, took a fit's share of the peak from 118 to 77 MB, with identical trees. The second index was another 43 MB or more.
- **The schedule** gives fits 0.5% of a core, and 3% after an urgent change. With the faster fits and the old tenth, they would still run whenever 3% of the rows are new, which is every 36 s after 20 minutes, or 8 ms per round.

## How soon a new fraud is learned

`benchmarks.new_fraud_delay`, mean seconds of six onsets. The constants were chosen on the first set of onsets.

| | Terminal | A value with 1 fraud/s (+14%) | With 4 frauds/s (+55%) | Fits and merges, ms per round |
| --- | --- | --- | --- | --- |
| Onsets from 400 s: before | 14 | 115 | 62 | 20.4 |
| 0.3% of a core; urgent if rows double, or at 1.25 times the fraud rate | 14 | 310 | 114 | 1.6 |
| 0.5%; urgent if rows quadruple, or at 1.1 times | 14 | 174 | 42 | 1.6 |
| Onsets from 430 s: before | 16 | 150 | 84 | 20.7 |
| **As shipped** | 15 | 261 | 66 | 1.7 |

A terminal needs no fit, since the trees read its known frauds. A small new pattern is the cost: it waits up to 200 times a fit's CPU time. That matters only while 3% of the rows arrive sooner,
which at 1,500 rows/s is the first three hours or so. Later the rule of 3% decides, as before.

Treating each doubling of the rows as urgent was a wrong guess. It spent the time early, and then left the longest gaps.

## What was rejected

Every cheaper setting cost accuracy. One fit before the last fifth of `benchmarks.card_history`, mean of seeds 1 to 6:

| | Average precision, stolen cards | Terminals | CPU s, stolen cards |
| --- | --- | --- | --- |
| 300,000 legitimate rows, rate 0.1, 20,000 rows per tree, 12 steps of the offsets | 0.721 | 0.626 | 3.8 |
| 150,000; 80,000 legitimate rows | 0.717; 0.711 | 0.618; 0.606 | 2.1; 1.5 |
| Rate 0.15; 0.2, with an earlier stop | 0.719; 0.718 | 0.625; 0.622 | 2.6; 2.3 |
| 10,000; 40,000 rows per tree | 0.720; 0.720 | 0.618; 0.626 | 2.5; 3.4 |
| The offsets end at 1 nat (chosen); after 4 steps | 0.719; 0.718 | 0.628; 0.631 | 2.7; 2.7 |

- **A sample that is kept as rows arrive** was not built. A late report needs the history of a row that no sample has, and an old row changes the history of its card's later ones.
  The sample would need the store for both, and 38 MB at all times. It could save the read, which is a third to two thirds of a fit.
- **Cheaper fits while rows arrive, and an exact one when idle,** would pass the score oracle, which waits until the learner is idle. But a live member is never idle.
- Blocks of 8,192 rows for the trees, and chunks for the features, changed nothing measurable. Both wait for memory.
- GCC vectorizes neither a reduction over a branch, nor a loop that it has unrolled and jammed. The first native trees took 10 ms per tree for that reason. `-fopt-info-vec` shows it only with `-fPIC`.

## Accuracy

The score oracle's mean gain over seeds 0 to 299 went from 0.529 to 0.530. The same three seeds fail, all on base scores. `benchmarks.card_history`, average precision:

| Seeds 21, 22, 3 and 4 | Before | After |
| --- | --- | --- |
| Stolen cards | 0.721, 0.730, 0.691, 0.783 | 0.719, 0.729, 0.691, 0.784 |
| Terminals | 0.621, 0.629, 0.637, 0.603 | 0.621, 0.630, 0.645, 0.608 |

## The result

With the changes of the arrival path, side by side over 20 minutes, on a busy machine. The first rows have members of `meshwell run` and requests with JSON rows, three runs each.

| | Benchmark, ms per round | Storing transactions | Defaults | Ratio | Peak of the defaults, MB |
| --- | --- | --- | --- | --- | --- |
| Before the last change, during the test suite | 4.3 | 6.0 to 6.1 | 8.4 | 1.95 | 273 to 301 |
| As shipped | 4.1 to 4.2 | 5.6 to 5.7 | 7.7 to 7.9 | 1.9 | 272 to 289 |
| `benchmarks.default_member`, two runs | 3.7; 3.5 | 5.4; 4.7 | 7.6; 6.9 | 2.06; 2.00 | 268; 262 |
| 25 minutes after a load of 18 million rows of 60 days, with 440,000 frauds | 3.6 | | 8.9 | 2.5 | 1,066 |

The last row had no fit in its 25 minutes, and fits add up to 1 ms. Its peak is that of the load, with two indexes. It then held 570 to 710 MB.

**What stands in the way of 1.5 times.** Storing transactions alone is 1.4 times. Card history adds 2.1 ms: about 1 for the fits, which only a longer delay can lower without a kept sample,
and the rest for its rows' store, index and labels. With a long history, a merge of labels still copies all statements, which takes up to 0.8 ms per round, and the index's buckets cost allocations and cache misses.
