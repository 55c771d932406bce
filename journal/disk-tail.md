# Why the disk multiplied an overload

## Problem

With 1,000 learners on 32 cores, the acknowledgement p99 was 99 s on a disk and 10 s on tmpfs. In the main job, 96% of the slowest acknowledgements
fell in the first 14 s and in bursts near 422 and 503 s, with two thirds of the learners blocked. All machines below are virtual, with ext4 without a journal,
mounted with `discard`, on a device with a write-back cache and no FUA.

## What a learner writes

From `strace`, with 1,500 rows/s: six learners of the benchmark for 540 s, and three with the defaults of `meshwell init` and `card_id` for 480 s.
Bytes are whole pages for the logs, and omit the file system's own. One run each, before the changes.

| Per 1,000 rounds | Benchmark: syncs | Files created; removed | kB per round | Defaults: syncs | Files created; removed | kB per round |
| --- | --- | --- | --- | --- | --- | --- |
| Batches and snapshots, with the log's header | 1,111 | | 11.9 | 1,150 | | 36.1 |
| Ledger and renewals | 75 | 3; 3 | 0.6 | 75 | 3; 3 | 0.6 |
| Checkpoints | 2 | 2; 2 | 2.8 | 3 | 3; 3 | 18.5 |
| Segments | 33 | 33; 20 | 6.6 | 115 | 115; 17 | 50.4 |
| The directory | 39; **now 10** | | | 122; **now 29** | | |
| Model history, at one score request in 10 s | 20 | | 0.2 | | | |
| Total | 1,280 | | 22 | 1,465 | | 106 |

A sync is four requests: the frame, the header, the inode and a flush. Without a journal, `fdatasync` also writes a changed modification time.
So the five requests per round are 1.3 syncs, and fewer syncs could gain a quarter at most.

## Cause

With 1,000 learners, 84% of the blocked threads waited in the kernel's writeback throttle (`rq_qos_wait`), while the device was 37 to 65% busy. The throttle has a
limited number of slots. With a write-back cache it wakes its waiters only when *all* slots are free (`wbt_rqw_done`), and a woken thread holds its slot until it has got a core.
Each group of waiters therefore takes as long as its slowest wake-up. Once a queue has formed, the device gets 4,000 to 14,000 requests per second, against the 25,000 that the load
needs, so the queue stays. At 600 learners it drains, but slowly.

Anything that all learners do at once starts such a queue. The traces show these:

| When | What |
| --- | --- |
| 1 s after genesis | The first score request creates `models.sqlite`: nine syncs, and 5 ms of CPU time |
| 37 s | `renewals.log` is created: eight syncs |
| 429 to 438 s with six learners, which fits the burst at 422 s | `ledger.log` grows |
| Later, up to every 6 minutes | `renewals.log` is replaced, which must follow a permanent record. All ledgers had those in the same rounds. |

The burst at 503 s was not reproduced. A later run had one at 594 s with 204 discards, which fits the last row, and a harmless one of 300 MB at 550 s, probably the benchmark's own record.

## Options for the throttle

It exempts direct writes, but not the inode or the flush. A short time slice (`sched_setattr`) wakes the writing threads sooner.
`experiments/disk-tail/throttle.py` ran on four cores and a loop device with the same settings, with 3.4 busy cores, alternately.

| Latency in ms, three runs | Median | p99 |
| --- | --- | --- |
| Through the page cache | 348, 321, 312 | 508, 554, 459 |
| **Direct** | 3, 3, 4 | 340, 215, 263 |
| Short slices | 2, 2, 56 | 197, 236, 560 |
| Both | 7, 5, 6 | 238, 263, 420 |

With the throttle off, the median through the page cache was 6, 6 and 4 ms, against 440, 413 and 352. That was with 2.5 busy cores, beside other work.

With `variants.patch`, 1,000 real learners on 32 cores changed the variant every 15 s. These are the periods of that one run in which the host took 17 to 30% of the cores.

| Two periods each | Requests per second | Device busy, % | Blocked threads per learner |
| --- | --- | --- | --- |
| Through the page cache | 4,300; 9,400 | 52; 61 | 1.6; 1.3 |
| **Direct** | 14,700; 12,400 | 87; 89 | 0.7; 0.2 |
| Short slices | 14,300; 10,500 | 67; 60 | 1.0; 0.8 |
| Both | 14,300; 10,800 | 85; 84 | 0.3; 1.0 |

Direct writes were kept. Slices added nothing to them there, and cannot shorten the wait for a core that the host has taken.

**The queue can still form.** It did in two of four runs of 1,125 learners on 24 cores, with about 1,400 threads blocked. With work for 12 cores on four, the script's median was 378, 285 and 122 ms with direct writes,
and 254, 9 and 11 ms with slices too. So `slices.patch` is the next thing to try. They were not kept, because no full-size run shows that gain, and a writing thread that preempts a round may affect [send times](send-timing.md).

## Changes

| Change | Its gain | Its cost |
| --- | --- | --- |
| The batch log is written with `O_DIRECT`, where the file system allows it. The format, the order of writes and the syncs are the same. | The tables above. Its 5 MB also leave the page cache. | An append takes 20 to 30 µs more CPU time and 0.06 to 0.1 ms longer, and a start 8 ms |
| A start creates the history and `renewals.log` | 17 syncs leave the load | A learner that never scores has the history's thread and file |
| The ledger's hash decides when it grows, and which renewal is permanent | At most a third of 40 ledgers change metadata at one record, against all | None measured |
| A segment syncs the directory once, not once per file | 6 syncs instead of 10 | None |
| Obsolete segments are removed on the segments' queue | No batch waits for a removal: 24 ms after a small merge, and by calculation over 2 s for a day of stored transactions | The space returns up to a cycle later, and a report's search can wait instead |

The last four were not measured separately at full size. The tests are in `tests/core/test_disk_requests.py` and `tests/storage/test_direct_writes.py`.
The simulated disk does not model direct writes. So a writer on a loop device was also killed 25 times, and each copy of the device, without the page cache, had every acknowledged record.

## Not done

| Option | Why not |
| --- | --- |
| A ledger record in a batch's sync | It saves 6% of the syncs. A reservation would wait for batches, so send times would depend on rows. |
| A snapshot waits for the next batch | 10%. Its round would show that a batch arrived. |
| No header | A device that loses synced frames would [go undetected](disk-writes.md#the-log). |
| Flush through another, unchanged file, which saves the inode | That is not durable on a file system that copies on write. |
| Pack the log's rows of card history, and allow 16 MB between checkpoints | By calculation 20 of a default member's 106 kB. It needs another format, and a restart replays more. |
| Recover at a low priority after a restart | On a full host, the start could outlast the warm-up and so skip rows. |

## Wrong guesses

- That the benchmark's snapshot requests store whole models at once. Only a replica's do.
- That merges coincide. The members' rates spread them over 200 s.
- That there is no such queue, because 200 processes did not form one. They are too few to take all slots.

## Results

One run each on 32 cores. They include the [pacer's changes](pacing-recovery.md), and the hosts differed, so they show no gain of a single change.

| | 1,000 learners, before | After | After, with a later pacer | The main job, before | After | 600 rounds, with a tenth killed |
| --- | --- | --- | --- | --- | --- | --- |
| Share of the cores that the host took | 15% | 6% | 1% | 20% | 2% | 1% |
| Acknowledgement: median; p99 | 1.3 s; 7.1 s | 33 ms; 3.2 s | 4.5 ms; 1.1 s | 6 ms; 9.0 s | 3 ms; 16 ms | 3 ms; 130 ms |

The main job has no later burst: after its first 12 s, no second had a p99 over 75 ms. Its worst 10 s were the first, with 136 ms, while the host took 10 to 23% of the cores. That **misses** the aim of 100.
The comparison with tmpfs was not repeated.

**What stands in the way is CPU time.** In the last column, the first second had a p99 of 118 ms, and no other before the kills exceeded 25 ms. The survivors' worst 10 s had 253 ms,
which misses it too. No thread waited for the throttle then, but the cores were full: a restart takes 0.25 s of CPU time, and its links more. Its largest part, the refit, takes 36 ms.

Rounds 0 and 1 cost 7 to 9 ms each instead of 3.5, because every learner's first batch starts a refit. That fills 32 cores with 1,000 learners, whose batches are then paced for 10 s or more.
Delaying that refit was not tried.

## Slow syncs cost time

Syncs of 8 s [seemed](overlay-collapse.md#what-remains) to lower the gain share for good. That was one seed, 300 rounds after the fault. In the simulator, 24 members at
epsilon 16 had slow syncs from round 100 to 300. These are means of seeds 11 to 16, with no violation and every row shared.

| Rounds after the fault | 0 | 100 | 200 | 500 | Worst and best seed at 500 | Peak disagreement |
| --- | --- | --- | --- | --- | --- | --- |
| No fault | 0.848 | 0.876 | 0.882 | 0.916 | | 0.01 to 0.05 |
| 4 s | 0.502 | 0.730 | 0.853 | 0.911 | -0.032; +0.027 | 0.14 to 0.29 |
| 8 s | 0.488 | 0.727 | 0.858 | 0.917 | -0.026; +0.032 | 0.10 to 0.14 |
| 8 s, only the ledger | 0.582 | 0.761 | 0.868 | 0.914 | -0.016; +0.012 | 0.06 to 0.13 |

So the loss is a delay, and nothing was changed. During the fault it cannot be avoided within the promises: a reservation covers 5.8 s, so it has ended when an 8 s sync returns, and a batch that is not durable cannot be shared.
The disagreement is between snapshots of different ages, since each is published only once it is durable. In two traced runs it was at most 0.05 again 25 rounds after the fault.
With only the batch log slow, two other seeds were still 0.05 behind after 300 rounds, which was not followed further. Their rows enter as [one backlog](uneven-volume.md#what-remains).
