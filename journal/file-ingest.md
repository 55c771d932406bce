# Counting each row of a file once

## Problem

`meshwell ingest` is interrupted, run twice, run with other options, and run after rows were
appended. A row sent twice is also released twice, which weakens its privacy, so this is more than
a counting error. The learner recognizes only a producer id and a sequence number.

## Naming the producer

These options were compared by the cases they fail; only the last was built.

| Name from | Fails when |
| --- | --- |
| A state file beside the input | The input is a pipe or is copied, or the state and the learner disagree after a crash |
| The path | The file is renamed; tomorrow's export has the same name |
| A hash of the whole file | Rows are appended, or one is corrected |
| The first row's bytes | The run stops at a bad row, and the user corrects it in a spreadsheet, which rewrites every number and date |
| The first row's indexes | The column mapping changes; small specifications collide often |
| **The first valid row, reduced to what a spreadsheet keeps** | The file starts with other rows |

The ids of the first 16 rows are all looked up, so correcting the first row, or inserting a few above
it, still finds the earlier run. A collision is safe: the digest differs and the run stops.
A file that starts with other rows is covered by the [ingest history](new-user-check.md#the-ingest-history).

## The cursor

Each batch stores the number of rows read and two running digests: of the rows as written, which no
option changes, and of their indexes and labels, which no formatting changes. Either match resumes.
If new options accept a row that the earlier run rejected, skipping it silently would lose it, so
the run stops and leaves the earlier rejects file intact.

A `--batch-size` option was built and removed. At the time, a fence after a restore ended at a
sequence number, which smaller batches would have passed while still resending released rows.

## Speed

300,000 rows of CSV, on an oversubscribed machine, one run each:

| Version | Rows/s | Rows per CPU second of the command |
| --- | --- | --- |
| Parse, send, wait | 81,000 | 174,000 |
| Parse while the previous batch is in flight, and a higher garbage collection threshold | 109,000 and 86,000 | 259,000 and 180,000 |

The two changes were not timed apart, and the gain is within this machine's noise. The command is
several times slower than the learner, because the digest and the rejects file need every cell as a
Python string. That was accepted: a year of a typical credit union, 50 million rows, takes about
seven minutes.

The ingest history later put 250 SQL statements per batch on the sending thread. Each released the
GIL and waited up to 5 ms for the parser to return it, so the two threads took turns. Seconds for
300,000 rows, start-up included, in three alternated runs on a loaded machine:

| Version | CSV | JSON Lines | Parquet |
| --- | --- | --- | --- |
| Before | 4.0, 4.3, 4.6 | 5.3, 5.9, 5.4 | 3.1, 3.6, 3.2 |
| One statement per batch for each of lookup and insert | 3.2, 4.6, 4.0 | 4.2, 4.5, 4.5 | 2.0, 2.6, 3.1 |
| And a GIL switch interval of 0.2 ms | 2.8, 3.0, 3.0 | 3.8, 4.4, 4.2 | 2.8, 2.8, 2.5 |

The last two also hashed the windows on the parsing thread, which was not kept when batches got
secret sizes. The rest of the profile is flat: no line has more than 13%.

Even so, a first run over 1,000,000 rows of CSV measured 66,700 rows/s, against 117,000 in the
previous edition of `docs/reference/throughput.md`. The two were not alternated, and the cause was not isolated.
The likeliest is the history's synced commit per batch, since a repeated run did not get slower.
