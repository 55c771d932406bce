# What an arriving batch costs a member with the defaults

## Problem

At 1,500 rows/s with `card_id`, the event loop of a member with the defaults of `meshwell init` took 8.5 to 12 ms per round, against 3.6 in the benchmark.
This entry covers everything but the fits of the trees. All figures are from real learners side by side on four cores of a busy host, with 300 rows per round from 200,000 uneven cards.

| Sampled while holding the GIL, ms per round | Before | After |
| --- | --- | --- |
| Scoring the batch for the quality report, and counting it | 3.9, with 8 trees | About 0.1, without trees |
| Storing card rows and adding them to the index | 1.26 | 0.49 |
| Looking for stored copies of the ids | 0.46 | 0.14 |
| Creating card rows | 0.17 | 0.14 |
| Storing the transactions | 0.35 | 0.31 |

**The floor**, by calculation: a row is hashed, copied into the log and two stores, sorted and written once, and appended to one random bucket. That is about 250 bytes and two cache misses, or 1.5 µs per row
with the flushes: 0.45 ms per round.

## Which rows the quality report scores

| Option | Result |
| --- | --- |
| All rows, natively | Not built. With long histories a row reads up to 1,024 others, which still takes 27 to 37 µs, or 8 to 11 ms per round. |
| Some rows of every batch | Not built. A call has about 0.4 ms of fixed cost, even with warm caches. |
| A budget of rows per second | Biased: quiet hours would weigh as much as busy ones. A weight would have to be stored with each row, for its late report. |
| Every n-th sequence, as for `has_late_reports = false` | Biased: a producer that alternates kinds of rows is always or never evaluated, and so is the first batch of each new producer. |
| **One sequence in each n, at a hashed offset** | Every row has the same chance, whatever its label. A report finds no score beside a row that was left out, so it does not count either. |

The declared rate sets n, since the member states it. The first choice was 100 rows/s. That took 0.2 ms per round in a young member, but about 2 ms with 13 million indexed rows, so it is now 25.
That is 2.2 million rows a day, and at a fraud rate of 0.1% a standard error of 0.4 points in a week's recall.

**Cost.** Above 25 rows/s, the report's counts are those of the sample, and single minutes have few frauds. Members without card history still evaluate every row.
Rows from before a member's first card, or before the upgrade, weigh more than later ones. An independent tester found that seven daily files under a declared 1,500 rows/s leave the report empty.
An interval that follows the observed rate would fix both, but needs the stored weights. It was not built, and two expected failures in `tests/node/test_quality.py` show both.
Evaluating each day's first rows whole would need no weights, but would describe only the start of the day.

## Each change by itself

With the fits switched off, over 240 s. The benchmark's member took 4.4 to 4.7 ms.

| Change | ms per round |
| --- | --- |
| The sample, a native append to the buckets in place of a copy, and no search for copies in a batch of new ids. Only the table above tells them apart. | 7.4 and 7.5 in total |
| A list beside the dictionary of buckets, whose cache misses one short loop overlaps | -0.4 |
| `malloc_trim` at most every 10 s. Each merge of labels had caused one, and page faults fell from 145 to 80 per round. | -0.4 |
| Flushes in parts of 4,096 rows | -0.12 |
| **Failed:** the check for known ids without NumPy | -0.05, within the noise |
| **Failed:** the list in place of the dictionary | As fast, but 90 bytes per row in a small member. The list now starts at 4,096 buckets. |
| **Failed:** `bytes.find` to skip the blocks that lack a report's id | A search for 1 id took 3.8 and 4.2 ms against 4.6 and 4.4, but for 100 ids 168 and 184 against 124 and 105 |

The growth of 6 MB per minute was mostly not the index, which takes 2.4. A bucket that grows in place raises a row's memory from 24.5 to about 28 bytes in a large index.

## Long histories

In one process with warm caches, 40 million indexed rows, and a million or 200,000 cards. The last column sorts a card's rows by insertion, since they arrive almost in order.

| ms | Before | With native buckets and trees | With insertion |
| --- | --- | --- | --- |
| Add 300 rows | 3.3; 2.9 | 0.6; 0.8 | 0.6; 1.0 |
| Score 300 arriving rows | 23; 40 | 14; 21 | 8; 11 |
| A request of 300 rows | 34; 55 | 16; 29 | 15; 22 |
| A request of one row | 0.8; 0.8 | 0.4; 0.4 | 0.5; 0.5 |

A real learner with 50 single requests per second answered them in 2.5 ms at the median and 9.3 at the p99, against 3.1 and 12.2 before. Each took it about 1.9 ms of CPU time, against about 2.8.

A real learner with 10 million stored rows over 60 days and 240,000 frauds took 9.5 ms per round, beside the benchmark's 3.4. `malloc` had 14% of that, in a heap with free blocks of every size.
So buckets now grow through four capacities per doubling, and a label takes one binary search instead of two. One further run gave 8.3 ms beside 3.2, with 9% in `malloc`.

With unlabelled rows and a batch of reports every 5 s, for 480 s and with the fits, two members took 9.0 ms beside 4.7, against 30.6 before.

## What stands in the way

- **The path still takes 2.2 ms per round** above the benchmark's: 1.1 in the interpreter, 0.8 in NumPy, and the rest in the kernel and libc. It is flat, because about a hundred NumPy calls each run once, with cold caches.
  Removing one moves its misses to the next. A native pass over the whole batch might save 0.5 to 0.8 ms, and would state the rules for copies a second time.
- **With those 10 million rows, a member still takes 2.6 times the benchmark's time.** The largest further items are `malloc`, and the merges and searches of its labels, with about 1 ms each.
- **Deferring the index** until a score needs it was rejected. It would help only a member that asks for no scores, and delay the others' requests.
- **A batch of 32 reports or more causes a refit** of the local model. With 37 reports every 5 s, those took 2.2 ms per round. Fewer refits would delay the reports' effect on scores.
- **A search for reports probes every newer segment.** With 64 segments, it takes about 4 ms and 1.2 ms per id. At 3 reports/s, that is 0.7 ms per round and the 4 ms of each batch. A filter would need 180 MB per day.
- **Flushes and merges** take 0.8 µs per row in each of the two stores once a day is under way, or 0.5 ms per round. The daily scrub reads about 1 GB/s, which by calculation is 5 ms per round at the 2.3 TB of 120 days.
- **A round writes about 100 kB**, against 23 in the benchmark. The log has each card row whole, including the 10 kB per round of indexes that its batch also has.
