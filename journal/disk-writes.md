# Bytes written per round

## Problem

With 1,000 learners on one disk, acknowledgements took seconds. The disk stops at about 200 MB/s,
which is 40 kB per learner and round, and release 0.3.0 wrote 44 kB. Stored windows and the refitted
local model then added to every checkpoint. The limit is 20 kB, and the goal 12 kB.

## Method

`meshwell bench --members 12 --rounds 3000 --seed 5`, with its directory alone on a loop device
(ext4 with a journal), one run each. `written_bytes_per_round` is that device's counter, so it includes
the file system's journal, which 12 learners share less than 1,000 do, and the benchmark's record.

The first attempt used each process's `write_bytes`, and showed 332 kB for a true 47 kB. The kernel
charges a whole large folio for any write to it.

| Version | kB per round |
| --- | --- |
| Before | 59.1 |
| Packed rows, the log overwritten in place, the snapshot in a batch's sync | 24.1 |
| Also packed checkpoints, three writes per id, no segment for rows that wait 60 s | 21.8: **missed** |
| The same with `--share-delay 60 --horizon 0` | 25.9: **missed** |

Of the 21.8 kB, about 3.0 are the file system's journal (2,662 commits of 10 blocks) and 0.7 the
benchmark's record. A young ledger replaced its renewals' file after every permanent record, which by
calculation was half of those commits. It now waits for 16 obsolete renewals; that was not measured.

## Roofline

For 300 rows per round. These are calculated from the formats and from measured file sizes.

| kB per round | Before | Now, first 10 minutes | Now, after a day | Floor |
| --- | --- | --- | --- | --- |
| Rows in the log | 15.3 | 7.1 | 7.1 | 7.1 |
| Partial pages | 4.1 | 2 | 2 | 0.3 with 512-byte direct writes |
| Preparing the log's pages | 15.3 | 2 | 0 | 0 |
| The log's header | 4.1 | 0 | 0 | 0 |
| Snapshots and the ledger | 2 | 1 | 1 | 0.3 |
| Checkpoints, every 600 rounds | 6.2 | 3.5 | 4.6 | |
| Rows that wait 60 s | 15.3 | 0 | 2.9 | 0: they are in the log |
| Ids | 15 | 3.9 | 12 | 3: one write |

The middle column has the benchmark's share delay of two rounds. A member that has run for
a day with the default share delay writes about 30 kB, which **misses** the limit. Ids are the
largest part.

## The log

| Option | Outcome |
| --- | --- |
| One byte per small field and a 32-bit time | 33 bytes per row, and lossy for times. Not built. |
| **Each column as differences from its minimum, in as few bits as they need** | 23.4 bytes per row, measured. Lossless, and the same kernel packs checkpoints and segments. |
| `fallocate` instead of zeros | Each sync converts an extent and commits the file system's journal. Not built. |
| `O_DIRECT` | Depends on the device's sector size and the file system. Not built. |
| Two log files that alternate | Both must be prepared, and a rename needs a hard link. Not built. |
| **One log that starts again after each checkpoint, which has its own file** | Chosen |

[The earlier format](log-format.md) rejected reuse, because a torn write then leaves old frames instead
of zeros. A stamp in each sector solves that: a frame is torn only if one of its sectors has a valid,
earlier stamp. Zeros are never a valid stamp, so zeros in the last frame are now detected even after a
power loss. Frames fill whole pages, so no write touches a confirmed frame.

A frame is written with `RWF_DSYNC`, which is one system call and syncs only its own pages. The
confirmed position is still written after each append, and reaches the disk with the kernel's
writeback. One case changes: a device that acknowledges writes, and at a power loss restores the earlier
content of *all* sectors from some frame on. The header revealed that from the second-last frame, if
the device kept the header. It now reveals it for frames older than the last writeback.

That was undone: a frame is again synced with `fdatasync`, which also writes the header that the
previous append changed. It takes no further sync, but 4.1 kB per batch, which the tables here lack.
No cheaper witness exists. It must be a write outside the lost frames, and the page cache writes
whole pages. Syncing the header with every fourth frame would cost 1 kB and miss up to four frames.

Sectors of a torn frame have the stamp that the next frame would have, and together they could look
like a damaged frame. So a process that appends before its first checkpoint writes an empty frame first.

## Checkpoints

| MB | Before | Now |
| --- | --- | --- |
| With nearly all windows stored | 3.7 | 2.8 |
| Also with about 85,000 waiting rows | | 4.5 |

The first line includes a smaller sample of the local model. The windows' sums and plan, 1.3 MB of
floats, do not pack. Packing and encoding take 6 to 15 ms, on the writing thread. The event loop still
spends 2 to 3.5 ms to fix the windows and 1 to 6 ms to copy the rest, on a busy machine, which
**misses** the aim of 2 ms.

The interval stays at 600 rounds. Doubling it would save 2 to 4 kB, but a crash would lose twice the
sums, replay twice the rows, and the log's first pass would prepare twice the pages.

## Ids

| `benchmarks/id_store.py learner 70` | Fan-ins 8 and 16 | Fan-in 49 to 64 |
| --- | --- | --- |
| Written per id | 50 bytes | 40 bytes |
| Peak disk; filters | 13.6; 1.49 GB | 14.8; 1.48 GB |
| Median acknowledgement over an empty learner's, at the end of a day | 1.6 to 1.8 | 2.2 |

[Later](id-parity.md#merges) this was reversed. It is a trade: 3 kB per round for about 30 more filters to probe. The two ratios are from different
days, and the empty learner's request became faster between them. The disk was chosen because it is
what overloads first. The fan-in and a learner's first flush are random, so that learners that start
together do not write together.

## The ledger

A renewal every 14 rounds is 11 million records a year, or 2.6 GB.

| Option | Outcome |
| --- | --- |
| Longer reservations | A restarted learner waits for its reservation to end. |
| Compact old records | An anchor is a hash of all records up to any count, so it could not be verified. |
| **Write most renewals to a short second log** | Nothing is ever removed from the ledger. About 20 MB a year. |

A record is a renewal only if it advances rounds and times within the previous reservation, so one that
an audit would flag is permanent. After a failed append the next record is permanent too: the failed one
may still reach the disk, and would make a later renewal obsolete. The digest of the releases now runs
over the whole process, so the permanent records still commit to every release.
