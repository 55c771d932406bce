# What a write costs, and what the test bed costs

## Problem

1,000 learners overloaded the cores and the disk of one machine. A learner wrote 25 to 29 kB per round
against a limit of 20, its writing threads took a fifth of its CPU time, and its PSS was 34 MB against 26.
The load generator took another 1 ms per batch. All times below are from a busy 32-core virtual machine
with ext4, and only simultaneous runs are compared.

## Bytes

Pages that each sync covered, counted in 12 real learners at the standard load, with their start and stop.
The file system's metadata is not included.

| kB per round | 200 rounds | 3,000 rounds |
| --- | --- | --- |
| Frames of batches and snapshots, for 7.1 kB of rows | 9.9 | 9.5 |
| The log's header | 4.7 | 4.7 |
| Preparing the log's pages, about 5 MB once | 10.3 | 2.0 |
| Ids, with parity and merges | 2.5 | 6.4 |
| Checkpoints | 3.5 | 2.8 |
| Ledger | 0.6 | 0.4 |
| Total | 31.6 | 25.9 |

The limit is still **missed**. No option lowered the total without a loss elsewhere:

| Option | Outcome |
| --- | --- |
| Sync the header with every eighth frame | Saves 4.1 kB by calculation, and one of a batch's three requests to the device. A device that loses two to eight synced frames is then not detected, which a test requires. That test keeps only the header page, so no other write can be the witness. |
| Write the header with `O_DIRECT`, in 512 bytes | Saves 4.1 kB, and nothing on a device with 4 kB sectors. The write blocks: 482 instead of 410 us of CPU per batch, and 1.85 instead of 1.36 ms until the answer. |
| Also the frames, in whole sectors | Saves about 6 kB in all by calculation, and needs another format. 467 us and 1.84 ms. |
| Compress the checkpoint's windows with zlib | 1.25 MB become 0.38, which saves 1.4 kB. Needs another format and more CPU time. Not built. |

Two changes move bytes out of the load, and save none. Neither was measured with 1,000 learners.

- A learner prepares 5 MB of its log before it serves. In 350 rounds it then wrote 21.8 kB per round from that
  point, with its last checkpoint, and 15.0 before. 1,000 new learners write 5 GB as they start, so the
  benchmark's default genesis is 35 s later. The table above is from before this change.
- The monitors wrote 23 snapshots of 80 kB per learner in 200 rounds, which is 9 kB per round on the
  learners' disk. A run on one host now writes them after the load.

Most batches take two pages, so most new logs grew by 256 kB in the same round. Growing early, at a distance
from the end that depended on the path, spread that. It was removed: it made small logs exceed their bound,
and the prepared pages last until the checkpoints' random phases have separated the logs.

## CPU time of a write

| us per round, 24 learners | Before | Now |
| --- | --- | --- |
| `fdatasync` | 356 | 356 |
| The frame's encoding, both `pwrite` calls and the code around them | 191 | 141 |
| The id lookup | 69 | 50 |
| Packing | 56 | 53 |
| The thread's loop and its two `eventfd` calls | 108 | 106 |
| The hand-over on the event loop | 133 | 131 |

The counters are now encoded before the sync, while the caches are warm. A lookup without a match is one
function and one native call. The system calls alone take over 500 us, so fewer layers cannot halve the
total; flattening the hand-over gained nothing measurable. A wrong guess: large folios, which the 256 kB
writes create, were expected to make each sync walk many buffers. Small ones took 409 against 438 us, and
dropping the cached pages 437.

## The checkpoint on the event loop

| ms, 23 checkpoints | Before | Now |
| --- | --- | --- |
| Copying the logged state: median; largest | 2.8; 6.1 | 1.0; 1.7 |

The local model's rows never change, so the writing thread now joins and packs them, and the id table is
compacted natively. Fixing the windows took 1 to 5 ms, which **misses** the aim of 2 ms. Three of its copies
now use `take`: 180 instead of 650 us with warm caches.

## Memory

Of 27 MB of private pages, 14 are the preloaded parent's, which reference counts and the interpreter's inline
caches dirty, and 11 are live arrays and rows.

| Change | Private MB, 8 learners, two samples |
| --- | --- |
| Before | 27.0, 27.0 |
| An idle thread no longer keeps its last write: a frozen id table, or the rows that a refit merged | 25.3, 25.7 |
| Rejected: fill the free blocks of the parent's allocator before it forks | 25.1 against 25.2, in a shorter run |

A running learner has about 28 page faults per round: 15 in refits and 7 in id segments, which allocate again
what `malloc_trim` has returned. The stored windows stay in memory between checkpoints, up to 1.3 MB, because a
full log must write the same ones again.

## The load generator

| us per batch, 75 members against a stub | Old code, at the same time | New |
| --- | --- | --- |
| JSON arrays written natively | 1,043 | 921 |
| Also five rounds generated at a time, and a protocol instead of streams | 994 | 815 |
| Also encoded at that time, four digits at once | 1,031 | 818 |

A round's rows take 110 us with warm caches and 540 us with cold ones. The gain was smaller than that suggests,
because sending then pays for the cold interpreter. The monitors fell from 252 to 102 us per learner and round in
a run of 200 rounds, by decoding snapshots after the load.
