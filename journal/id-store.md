# The id store, and damaged files

## Problem

Release 0.3.0 kept ids in one size-tiered merge tree with an expiry hour per entry.

- An expired id left only in a merge, and merges grew with the store. One that did not fit on the
  disk was retried forever, and blocked the smaller ones.
- Ids expired by the slowest watermark, that of reports, which is five days behind by default. With
  26 hours for future times, a transaction stayed for 13 days instead of 7.
- Each filter was mapped. Python's `mmap` keeps a descriptor, a truncated file raises SIGBUS, and a
  cold start read the filters by random page faults.
- One damaged block failed every batch that matched it, and every backup.

The target is a year at 1,500 rows/s in 20 GB of disk, 1.5 GB of filters and 128 descriptors, with
acknowledgements within 1.5 times an empty learner's.

## Choice

A segment holds one expiry day, so an entry needs no time: 8 bytes of key, 1 of flags and 1 of
content fingerprint, in full blocks. Expiry deletes files at a checkpoint. Each row's expiry comes
from its own time, not from the latest possible one, which saves 26 hours of ids.

Filters and block indexes are read into memory at the start, in order and verified. That removes the
descriptors, the signal and the cold page faults at once. The price is that the kernel cannot reclaim
this memory, and that a start with a billion ids took 7 s.

`benchmarks/id_store.py`, on a virtual machine with 32 cores and a load average of about 20:

| | Peak or measured | Target |
| --- | --- | --- |
| Disk, replay of 365 days | 13.6 GB | 20 GB |
| Filters and indexes, replay | 1.49 GB | 1.5 GB |
| Descriptors of a real learner with 1.06 billion ids | 29, and up to 16 more during a lookup | 128 |
| Its median acknowledgement over an empty learner's, three runs, cold page cache | 1.62, 1.76, 1.77 | 1.5: **missed** |
| Written per id, replay | 50 bytes, in four writes | |

The learner's segments had the replay's layouts on day 70, with random keys written directly.

## The lookup

| Change, by itself; 300 ids, 98 segments | Lookup, ms | Acknowledgement over empty |
| --- | --- | --- |
| Blocks prefetched within each segment | 4.8 | 2.5 to 3.2 |
| Prefetched across segments | 2.9 | |
| Also 24 instead of 20 bits per id in small filters (20 MB) | not measured | 1.6 to 1.8 |

The first guess, that a prefetch per segment suffices, was wrong: the 38 false matches of a batch lie
in 21 files. Of the 2.9 ms, 1.0 is the cache misses of 29,000 filter probes, 1.1 is system calls and
the rest is Python. It was [later](id-parity.md#the-lookup) made faster. Not built here:

- Running the lookup beside the log's sync would hide most of it, but a replay would read segments.
- Elias-Fano coded fingerprints would give 0.4% false matches at 10 bits, against 1.05%, by calculation.
- Weekly segments for reports would remove half of the probes, and keep reports for up to 67 days.

## Merges

[Later](disk-writes.md#ids) the first two merges became one. At first, an entry was written among 48,000, 384,000, 6 million and 130 million. A fan-in of 52 would save one
write, but by calculation leaves about 50 segments of the present day to probe on average instead of
22. After a failed merge, the next ones are at most half its size, for 64 flushes.

## Labelled rows

A labelled row claims its report, so its id must last as long as a report can be scheduled. Seven
days for all members would fence every report that is later than that, which is half of them at the
default label delay. Deciding by whether labelled rows have arrived would make one row change the
group of others. So it is the setting `has_late_reports`. Its default loses no report, and costs a
labelled feed 61 days of ids instead of 8.

## Damage

[Later](id-parity.md) segments got parity, and what follows applies only to two damaged files.

| Option | Result |
| --- | --- |
| Treat a damaged block's ids as unknown | They could be shared twice. |
| Fence all rows until the segment expires | One bit stops sharing for up to 61 days. |
| **Fence the block's range of keys** | One block of a full day is 0.00016% of all ids. |

The range is kept in the checkpoint, so it outlives a merge of the damaged segment. The first version kept
only the range, and the simulator showed one flipped bit stopping all sharing: a small segment's only
block spans every key. So the range of a small segment keeps its filter too. A truncation loses the
filter, and still fences the whole range. A damaged filter is computed again from the entries. Which range is lost depends on the other ids in the segment, so the
proof holds for a given lost range, as it does for given write failures.

Rows that are nearly due are read on their own thread. They shared one with the writes, so a sync of
12 s made them late, and they were skipped.

## The start marker and failed syncs

The marker was read only beside an empty ledger, and a failure to write it was ignored. It is now read
at every start, and a higher spend in it marks the ledger as restored. It is written after the ledger,
and its failure fails that write. The other order would make a crash between the two look like a loss.

A frame whose sync failed stays in the page cache, where the next start found it. It is now overwritten
with zeros and synced before the refusal. If that fails too, the answer is `outcome_unknown`.

## Resent files

Every id of a resent file matches a filter, and each match read and checked its own block, with files reopened every 16 blocks.
That was 64% of the samples of the learner's worker threads. These are its CPU seconds for the second and the third
`ingest` of 300,000 labelled rows, one run each on a loaded machine:

| | CPU | Wall time of the command |
| --- | --- | --- |
| 0.3.0 | 2.1, 2.2 | 3.7, 3.6 |
| One read per id | 5.6, 5.8 | 5.9, 6.6 |
| One read per block and batch | 2.7, 5.0 | 3.6, 4.8 |
| Also one open per file, and one read for consecutive blocks | 2.5, 3.0 | 3.3, 3.5 |

About 40% of the rest is the local model, which refits after each batch although no label changed. In a store far larger
than the file, few ids share a block, so the gain there will be smaller. That was not measured.
