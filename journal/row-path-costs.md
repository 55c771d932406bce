# What a batch costs between the socket and the release

## Problem

The aims were half of that path's CPU time, 15 kB written per round, fewer disk requests and less memory. **All four are missed.**
CPU time fell by 5%, and bytes by 13%. [write-costs.md](write-costs.md) and [request-path.md](request-path.md) have the earlier attempts.

## CPU time

Variants ran in one alliance, 18 to 20 learners each, on four cores of a busy Xeon virtual machine. The local model was switched off, and
idle learners ran beside them. The path's cost is the difference.

| µs per round, three runs | Loaded | Less an idle learner |
| --- | --- | --- |
| Before, at `280a101a` | 3,118, 2,818, 3,024 | 1,312, 1,202, 1,297 |
| After, at `8df8311d` | 3,043, 2,748, 2,967 | 1,237, 1,132, 1,240 |

| Change | Own gain, µs |
| --- | --- |
| No NumPy call per batch for its range of times, row counts in the mechanism's kernel, and cached decoders | 108 ± 17, in one run |
| The polls and checks of [bulk batches](bulk-batches.md), and the encodings below | About -40, by difference |
| **Failed:** cached encodings of repeated records, an early exit of the log's poll, and flushes of ids in parts (`experiments/row-path-costs/trims.patch`) | 14, -23, -3 |
| **Failed:** kernels without AVX-512, whose first instructions after a sleep were suspected | -52 |
| **Failed:** `O_DIRECT` with `O_DSYNC`, in a test of the system calls alone | 3 with the header, and two more wake-ups |

### Roofline

`perf`, loaded less idle learners, before the changes:

| Interpreter | Kernel | Own native loops | libc | NumPy | Other libraries | Total, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 646 | 250 | 278 | 108 | 93 | 83 | 1,458 |

Without any Python or NumPy, about 700 µs would remain, so half of the total is the floor of this design. A batch runs about 130 Python functions, of which
none now takes over 30 µs by itself, apart from those that call the kernel or a native loop. Only moving the sequence check, the group commit and the id rules into C would approach that floor.

## Bytes

`meshwell bench --members 24 --seed 50 --epsilon 40 --noise-multiplier 0.3`, with a count of the pages that each sync covered. The file system's metadata is not included.

| kB per round | Before, 3,000 rounds | After, 3,000 rounds | After, 9,000 rounds |
| --- | --- | --- | --- |
| Frames of the log | 9.5 | 6.6 | 6.6 |
| The log's header | 4.5 | 4.5 | 4.5 |
| Ids, with parity and merges | 5.8 | 5.9 | 6.9 |
| Checkpoints | 2.6 | 2.5 | 2.7 |
| Ledger | 0.5 | 0.5 | 0.5 |
| Total | 22.9 | 19.9 | 21.2 |

`pack_table` now stores the inputs of the ids' hash function if they are near each other, and times as milliseconds if that is exact. A row
with a counted integer id takes about 14 bytes instead of 23, by calculation. **Random or text ids gain only the times' 1.5 bytes.**

The header stays, because it alone reveals a device that loses synced writes. So a batch still takes three requests: its frame, the header and a flush.

## Why all learners blocked at once

Checkpoints and merges do not coincide: their phases and the members' rates spread them. The ledgers do. All learners renew in the same rounds, so all
replaced `renewals.log` in the same round, every 70 to 100 s. On this disk, a replacement takes 1.25 ms, which is up to 0.75 s for 600 learners. A merge takes 19 ms, and
the removal of its sources 24 ms.

The number of obsolete renewals that causes a replacement now depends on the ledger's hash. Of 24 learners, at most 5 then replaced the file within one second, against 23. That run had a range of 16 to 79;
it is now 8 to 39, to bound the file. That this caused [the main job's stall at 449 s](time-profile.md#why-the-last-ones-were-last) is an inference: no run of 600 learners was traced.
The renewals themselves still coincide, and about double the requests of one round in 14.

In the run of 9,000 rounds, no promise broke and every row was shared. The acknowledgement p99 was 18 ms, and 163 ms in the worst 10 s, on cores and a disk that other work shared.

## Memory

A forked learner had 31 MB of private memory after 40 s. 17.7 MB were copies of the parent's pages, 14.6 of them from the start, probably because Python 3.11 writes reference counts.
Live arrays and objects were 10 MB, and a refit briefly added 23 MB. The filters of ids add 3 bytes per id, so PSS was 46 MB after 30 minutes.

| Option | Gain, MB |
| --- | --- |
| Filling the parent's free blocks before the fork | 0.7; not kept |
| A fixed `M_MMAP_THRESHOLD` of 256 kB | 0, with 33 more page faults per round |

## The load generator

Against a stub server, with 300 members, three simultaneous pairs: 658, 662 and 656 µs per member and round before, and 494, 490 and 485 after. The bodies are the same.
It now writes digits from a table, inspects no single batch for merging, sleeps once per request, and has 150 members per process instead of 75. These were not measured apart.
With 250 it took 445 µs, but added 2.5 ms to the p99 that it measures. Generating and encoding the rows are over a quarter of that, and the rest is flat.
