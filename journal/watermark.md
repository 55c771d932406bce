# The watermark and the row path

## Problem

0.2.0 tried to [detect a lost disk](rollback-detection.md), and shared rows twice when that failed:
after a rollback of every member, a resend from sequence 0, or a re-sorted export. A rolled-back disk
looks like a crash, so no detector is complete. Time does not roll back, so a row now enters when a
watermark passes its own time, or never. The witness, the neighbors' evidence, the gap fences and the
admission queue are gone. `docs/proof/privacy.md` has the proof.

## Faults found by reading the proof against the code

| Fault | Fix |
| --- | --- |
| A slow clock gave an id an expiry in the past. | Date it no earlier than the last agreed time. |
| A report without its transaction's time had age 0, so it could follow a forgotten or lost labelled row. | It is fenced. |
| A round's time was rounded down but its uptime was not, so the start bound was up to a round early and depended on the load. | Round both. |
| A restored learner timed out together with neighbors that were restarting too, and served its old model: 9 of 12 new cases. | It waits 40 rounds for a model to adopt. The first choice, 150, kept an alliance in which every disk was lost out of service for longer than the fault tests allow. |
| The text gave 5.84 for two transactions. That is one transaction in two windows, `mu = sqrt(2)/z`. | Corrected. |

## Remembering ids

The memory has to be exact: with an approximate filter one transaction could displace another.
It is a log-structured merge tree, and Bloom filters only save reads.

| Option | Result |
| --- | --- |
| Filters for segments of up to 8 million ids | 5 million new ids cost 15.6 s of CPU. Filters grow by 11 MB an hour at 1,500 rows/s, and the reads begin after 90 minutes anyway. |
| Filters up to 1 million, and a size ratio of 8 above | Chosen first, wrongly. Resident memory is bounded, but the same load cost 46 s, and the median acknowledgement rose from 4.7 to 7.3 ms at 5 million ids. `unfiltered-segments.patch` restores it. |
| Blocks of 170, **85** and 42 entries | 8.6, 6.5 and 5.9 us per lookup; 54, 39 and 71 ns per entry written. One run each. |
| Tables of 24,000 entries instead of 48,000, with smaller merge steps | 0.7 MB less, 55 us per round more. Rejected. |
| **Memory-mapped filters for all segments** | At 3 million ids, a row costs 2.9 us instead of 11.0 in batches of 5,000, and 6 to 10 instead of 16 to 17 in batches of 300. The median acknowledgement is flat up to 20 million ids. |

Each cache line of a filter has a checksum, and a damaged line counts as a match, so nothing has to
be verified at the start. The price is 3.3 bytes of reclaimable resident memory per id, which is 3 GB
for 7 days at 1,500 rows/s, and an I/O error in a filter ends the process with SIGBUS. More than 20
million ids, and filters larger than the memory, were not measured.

A replay repeated every lookup. The lookup's result is
now logged with the batch. A forked learner replays 300 batches in 0.13 to 0.47 s of CPU with up to
20 million ids.

## CPU per round

`experiments/watermark/measure_daemons.py` times the row path inside real learners. Each pair below
ran at the same moment, once, with 12 members each, on a machine with a load average of 11 to 24.
Only differences within a row count.

| Change, by itself | Row path, us | Process, us | Kept |
| --- | --- | --- | --- |
| Id rules as tables, and the kernels of `native/_rows.c` in place of NumPy | 1,670 to 1,459 | 4,593 to 4,434 | Yes |
| Admission, reservations and queue polls once per cycle | 1,555 to 1,312 | 4,988 to 4,741 | Yes |
| Of that, a batch polls only its own queue | 1,828 to 1,808 | 5,641 to 5,612 | Yes |
| Signal the batch thread last | 1,459 to 1,490 | 4,434 to 4,485 | No |
| No XOR mask on log frames | 1,730 to 1,724 | 5,407 to 5,423 | No |
| Each learner pinned to a core | 1,730 to 1,540 | 5,407 to 5,205 | No: ack p99 rose from 13.5 to 16.5 ms |
| Sync on the event loop | 1,730 to 1,518 | 5,407 to 5,167 | No: a slow disk would stop the rounds |

The guess was that NumPy calls dominate. They did not: a round ran 107 distinct Python functions of
this path, each with cold caches, and the local model paid back 40 us for warming NumPy itself.

The aim of 350 us is missed. With 32 members the row path takes 1,536, 1,517 and 1,462 us, half of it
on the batch thread. The process takes 5.2, 5.3 and 5.0 ms, timers included, beside 3.2, 3.2 and 2.9
for 0.2.0. `sync_floor.py` gives the floor there: one wake-up, write and sync cost 214 us, 232 with
the log's confirmed offset, and 191 with `O_DIRECT`.

A snapshot could share the next batch's sync, which would save one in eight. It was rejected
unbuilt: the snapshot that a restart reveals would then depend on whether a batch arrived.
