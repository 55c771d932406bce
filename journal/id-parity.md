# Parity for ids, and a faster lookup

## Problem

[The id store](id-store.md) had one record of each id. After a flipped bit, a resent row trained the
local model twice. After a truncation, every new row was fenced for up to 61 days. Which rows were
fenced depended on block boundaries and filter bits, and so on the protected id. With a year of ids,
an acknowledgement took 2.2 times an empty learner's.

## Damage

Only the last option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Keep the filter in a second file, and fence its matches | One id's bits decide whether other rows match, which the proof forbids. A match cannot tell a resent row from a new one, so P4 fails in one direction. |
| Fence only times within the segment's span | A lost id that returns with a later time is shared twice. Resent rows still train twice. |
| Parity blocks inside the file | A truncation or deletion takes them too. |
| A mirror | 27 GB of disk, against a limit of 20. |
| **Stripes over up to four files, and their XOR in one more** | 25% more disk |

Each lookup then returns what the undamaged store would, so the proof need not consider where or when
the damage occurs. A segment with a damaged file is rewritten, as is one that has no parity yet.
Small segments no longer store their filter, which pays for their parity: 12.5 bytes per id against 13.

Damage to the same stripe in two files still loses ids, with the earlier consequences. Nothing else is
possible for P4: no record tells those ids from new ones, and refusing to train them would lose new rows.
Files of waiting rows have no parity, because their loss costs only sharing.

### The checker

After any damage to a segment, one resent row used to turn off the comparison of row checksums, and
every resent row could count twice. The checksums are now always compared, because a replay uses the
logged lookups. The count may exceed its bound only after two files of one segment were damaged, and
by no more than that segment's ids. 15 random seeds with 33 damaged files had no violation, and none
needed the exemption.

## Merges

A fan-in of 49 to 64 left 18 segments after a failed merge and 14 further flushes, and up to 193 in all.
It is now 12 to 14, twice. That costs a fourth write.

| `benchmarks/id_store.py replay 70` | Before | Now |
| --- | --- | --- |
| Written per id | 40 bytes | 53 bytes |
| Peak disk | 14.8 GB | 17.0 GB |
| Most segments | 193 | 135 |

The [12-learner run](disk-writes.md#method) wrote 27.1 kB per round with parity, this fan-in and the
synced header of the log, against 21.8 when it was last measured. The limit of 20 kB is **missed** by more.
The parts were not measured apart; by calculation the header is 4.1 kB.

## The lookup

300 new ids against 1.06 billion in 119 segments, with a cold page cache. Medians of 100 lookups, on a
virtual machine with 32 cores and a load average of 25 to 40. Each line adds to the previous one.

| Change | Probes, ms | Blocks read | Lookup, ms |
| --- | --- | --- | --- |
| Bloom filters only | 1.66 | 33 | 4.0 |
| Ribbon filters for large segments, and huge pages for small ones | 1.75 | 9 | 2.8 |
| One native call, and a ribbon's first four columns stored apart | 1.48 | 8 | 2.4 |
| One union filter in front of 63 small segments of earlier days | not timed apart | not counted apart | 1.7 |

A block read costs 70 us of CPU, 46 of them in four system calls, so false matches mattered more than
probes. Huge pages alone took the small filters from 1.12 to 0.8 ms. The first ribbon layout read three
cache lines per probe and gave that back. A wrong guess: probing filter by filter, with sorted keys,
was no faster in a C model of the loop (1.35 against 0.91 ms, and 0.31 against 0.35 with huge pages).

The union filter takes 23 MB, which put the peak at 1.500 GB. Segments of 1 to 33 million ids then got 11
columns instead of 12, which gives 1.48 GB.

| Median acknowledgement over an empty learner's, three runs | |
| --- | --- |
| Before, at a load average of up to 100 | 1.93, 2.08, 2.14 |
| Ribbon filters and huge pages | 1.22, 1.44, 1.02 |
| Also the union filter | 1.06, 1.29, 1.31 |
| Also 11 columns | 1.07, 1.20, 1.32 |

The empty learner took 5 to 7.5 ms on that busy machine. The limit of 1.5 needs it to take twice the
lookup's time or more, which was not checked on an idle one.

## Labelled feeds

No default is right for all members, so `has_late_reports` stays. 61 days of labelled rows at 1,500 per
second are 7.9 billion ids, for which 20 GB are 20 bits each, and 1.5 GB of filters 1.5 bits. A default
of `false` would fence half of the reports of a member that sends transactions and reports. Switching at the
first report would let one row decide whether others are fenced. `meshwell doctor` names the setting
when it predicts the disk.
