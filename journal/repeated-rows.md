# Rows without ids counted twice, or were refused after they were lost

`tests/importer/test_repeated_rows.py` has the tests. Without the fixes 21 of its 27 cases fail. The
other six check that rows which are equal by chance are accepted.

## A file that grew in small steps had no history

An independent tester of the importer appended 20 rows per run. A later export that repeated 200 of
them was accepted, because a window needed 24 rows of one batch. Windows now continue across batches
and runs, from the rows that the cursor skips.

## A copy in another format was a new file

The same tester converted a CSV file with the offset -05:00 to Parquet, which stores UTC. The producer
id came from the digits as written, so under `--local-only` all rows counted again. The id now comes
from the instant in UTC. For other spellings, the history names the producer that has this first row
and at least 8 others, by their features and exact times. Its cursor then verifies the rows. Without
exact times there is no such link, because next month's recurring payments would be skipped.

The id also came from the row after its date and time were joined, while the next 15 candidates were
not joined. So a row inserted above such a file hid it. All now use the cells as written.

## Shuffled copies and short overlaps

These were [known limits](new-user-check.md#the-ingest-history). One window in 16 was kept at random,
so 40 rows were found with probability 0.66. Now the least digest of every 16 consecutive windows is
kept, so any 39 rows contain one.

The history also keeps digests of single rows with their minute: one in 16, and 256 at each end of a
batch. At least 8 equal rows refuse a file, if they are four times as frequent as equal rows within
either file. Without exact times they must also be the majority, because a daily purchase recurs between
files and not within one. Sample data of 300,000 rows gave no false refusal, as ten files of 12 to
100,000 rows without times, or as ten interleaved files with times.

A shorter overlap still counts twice. For one row, no fix exists: a repeated row and a second equal
purchase have the same bytes. For a few rows, a lower threshold trades this for false refusals.

## Digests depended on the release and the options

An independent tester of upgrades ingested a file with 0.3.0, and an overlapping one with
`--column txn_count_1h=`, as the upgrade prescribes. The overlap counted twice. A cursor over INT96 times
was refused, because 0.4.0 had changed both their text and their hour.

Stored digests cannot be converted. So `earlier_readings.py` lists how an earlier run may have read the
same rows: with blanked columns read, with each time column's hour in each zone, and with each earlier
join in the first row. A first version listed only the hours as written; a second tester showed that it
missed a load time that 0.4.0 had converted. A match under any reading counts. This needs the column under its own name in the file.

## The history outlived the learner's rows

A tester noted that after a wipe, rows were refused as already ingested, with the advice to remove
them, which would lose them. The history never asked the learner. Now each entry has its position, and
counts only if the producer's cursor covers it. Under `--unfence` such rows are still refused, because
they may have been shared. Version 1 entries have no position, and count if their producer has any rows.

## Cost

The history has version 2, which earlier releases refuse, and takes 5.1 bytes per row instead of 1.1.
Two files of 150,000 rows took 8.4, 8.2 and 7.3 s, against 4.6, 4.8 and 5.1 s, in alternated runs on two
cores of a loaded machine. The cursor's format is unchanged.

## Rows from the API, repeated without their ids

The importer's history has only what the importer sent. A file without ids that repeated a stream's rows therefore counted again.

| Option | Verdict |
| --- | --- |
| Look each row up by its time and features | Not built. The transaction store is sorted by id, so it needs a second index or a full scan. |
| Refuse every file without ids once any row had an id | Rejected. History from before the stream began is not ambiguous. |
| The learner keeps the first and last time of the streamed rows with ids, and `ingest` refuses rows within a day of that period, or without a time | Chosen. `--allow-overlap` states that they are different. |

**Limits.** Rows that an earlier release received are not in the period. A run with `--producer-id` counts as a stream, because the learner
recognizes the importer by its default producer id. **Test.** `tests/importer/test_streamed_period.py`.
