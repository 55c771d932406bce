# A failed read was taken for damage

| Found by | How it showed |
| --- | --- |
| An independent tester of the core | After 4 s of EIO over intact files, resent rows trained again, and no new row was shared, even after a restart. |
| A second tester of the core | 2 s of EIO, which ended 7 s before they were due, skipped 140,000 waiting rows. |
| The same | `check-reports` answered 500 while the process had no free descriptor. |
| Reading the code | A backup made during such errors had damaged blocks. An unmounted volume, and a read that an error cut short, counted as damage too. |

## Cause

`storage/segments.py` returned None both for a block that fails its checksum and for one whose read fails. The id store recorded
its keys as lost, rewrote the segment from what it could read, and deleted the old files.

## Fix

A failed read is a third result, the `OSError`, and the type checker makes each consumer handle it:

- Parity stands in for one unreadable file of ids, in a lookup, a merge, a start and a backup. The segment is [then rewritten](unreadable-id-file.md).
- If that is not enough, the operation raises `StorageError`. A request gets 503, and a merge is abandoned.
- Waiting rows are read again in each cycle. Raising was rejected: one bad sector would starve the reads of all other segments.
- A file is missing only if its directory can be listed and is not empty. A short read is continued.

The logs, the checkpoint, the start marker and the settings already raised an error on a failed read.

No number of failures makes a block lost, because a long outage and a bad sector look the same. The operator decides, by deleting the
file. Rows that fall due while their reads still fail are skipped and counted: holding the watermark for them would let one row
decide when others are shared.

## Tests and cost

15 of the 19 cases of `tests/core/test_read_errors.py` failed before the fix. The simulator's disk now fails reads, in the scenario
`read-failure` and in `tests/simulation/test_read_failures.py`. The scenario is not in the random combinations, so that each seed keeps
its faults. While two files of one segment are unreadable, batches that need them are refused, where they used to be accepted.

## Why new ids get 503 too

The first tester's script sends 6,000 new ids while every read fails, and ends the fault only once all are accepted. An id that
matches no filter is new without a read. But a small segment's filter matched 905 of 10 million absent ids, so with that script's
four or five segments, about two of its ids need a block. The learner then cannot tell a new id from a resent one:

- Taking it as new trains and shares a resent row twice. Taking it as known loses an acknowledged row.
- Deciding later needs a receipt that counts the row as neither, and leaves an acknowledged row out of the local model.
- Keeping every key in memory takes 8 bytes per id, in place of 1.4. Keeping only the newest would pass that script, and help
  no learner that has run for some minutes at the standard rate.

So the batch is refused, and its retry succeeds. With 503 allowed during the fault, the script's expected values hold.
