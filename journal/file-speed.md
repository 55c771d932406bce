# Loading files at the learner's speed

## Problem

`meshwell ingest` loaded 120,000 rows/s of CSV or Parquet, where the learner takes 590,000 over the API. The aim was 400,000. It is missed.

The files below have the benchmark's 18 columns: CSV with text ids and ISO 8601 times, and Parquet with numbers. All figures are from three cores
of a shared Intel machine, for the command and three learners together. Its load changed them by up to a third, so only alternating runs compare.

## The command

The profile was flat, at 5.6 us of CPU per row without the request. Arrow's parser, which is the floor for CSV, took 0.8. Most of the rest held the
interpreter's lock, so more cores could not help. Microseconds per row under the profiler, one run each:

| Change | Before | After |
| --- | --- | --- |
| Convert cells from Arrow's buffers in `convert_texts`, without a dictionary or Python strings | 1.26 | 0.5 |
| Join the body with Arrow, in place of lists and msgspec | 0.78 | 0.35 |
| The history's row hashes in C; the digests are the same | 0.25 | 0.09 |
| A sort in place of `np.unique`, for the share of repeated rows | 0.22 | 0.03 |
| Read Parquet 1,000 rows at a time instead of 250, in chunks of 40,000 | 0.74 | 0.27 |
| All changes, with cached column names and filters before regular expressions; not profiled | 5.6 | 3.5 for CSV, 3.2 for Parquet |

Three threads now parse, convert and send. The history is written once per chunk, while the next one is sent. A pipe is not read ahead, because that
read could not be cancelled. The larger Parquet step was taken back: with the read-ahead, a 250 kB file of long values could exceed 1.5 GB.

The first conversion took a label of `0` for valid in every kind of row, so a fraud report with it reached the learner, which refused the whole batch.
An existing test found that. `test_request_bodies.py` now compares every rule with the native path.

## The body, and Arrow IPC

The learner's time to encode one body, as the median of 40:

| Microseconds | 300 rows | 5,000 rows | Bytes, 5,000 rows |
| --- | --- | --- | --- |
| JSON columns with numbers as strings, which the importer sent | 197 | 3,253 | 568,629 |
| JSON columns with numbers, which it sends now | 109 | 1,056 | 388,629 |
| Arrow IPC with 64-bit columns: open, validate, and `encode_columns` on views | 149 | 1,101 | 687,072 |

**The API does not accept Arrow IPC.** It is no cheaper than the native JSON scanner, and importing pyarrow adds 22 MB of private memory to a learner.

## End to end

Files of 2,000,000 rows, alternately into one running learner of the new version, with start-up:

| | Before | After |
| --- | --- | --- |
| CSV, thousand rows/s | 166, 111, 131 | 187, 183, 213 |
| Parquet | 120, 113, 135 | 202, 184, 230 |
| CPU seconds of the command, both formats | 12.1 to 13.3 | 7.9 to 9.3 |
| CPU seconds of the learner | 11.9 to 16.6 | 8.3 to 10.3 |

Single runs of 3,000,000 rows into a new learner gave 276 and 311. A file that the new code had loaded was all duplicates to the old code, with no changed row.

## What remains

- **Refits.** Each batch of a file makes a refit due, so they run without a pause and take half of the learner's CPU time. In one trial with a refit only
  after a growth by a quarter, the 276 and 311 became 320 and 372, and the learner's CPU time fell from 11 to 5.5 s. It was not kept: scores would then
  follow a file's last rows up to 3 s later, and the schedule's other cases were not tested with it.
- **One batch in flight.** The command waited 1.8 us per row for acknowledgements, which bounds it near 550,000 rows/s on that machine. Two producers
  would reorder the statements about one id.
- **Start-up** takes 1.2 s with the development packages, of which pandas, which pyarrow imports if it can, takes 0.2.
- **A repeated file** costs the learner 18 us per row, half of it in the Python loop of `KeyLookup._read_matches`.
- **JSON Lines** is still parsed line by line in Python, and a file without ids still hashes every cell as a Python string.

## Size

The importer was also meant to shrink, and grew by 100 lines. No duplicate of `features` or pyarrow and no dead function was found. The code for earlier
releases keeps their rows from counting twice. Each of these would take something from users:

| Could go | Lines, estimated | Users would lose |
| --- | --- | --- |
| Time spellings other than ISO 8601, Unix time and a declared format, and the join of two columns by their names | 650 | Exports as they are; each needs a mapping first |
| Files without ids, and the ingest history | 850 | Loading such files. Rows that were sent without ids could count twice when they return with ids |
| `data infer` | 650 | A drafted specification, and `backtest` without `--features` |
| Titles, totals, footers and unterminated lines | 250 | Spreadsheet reports, and files that are still being written |
| Detection of the decimal mark | 130 | One more option for every file with decimal commas |
