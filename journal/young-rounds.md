# What the first 300 rounds cost

## Problem

A benchmark learner takes 3.1 ms of CPU time per round over 3,000 rounds, and 3.4 to 4.6 ms over the first 300. `benchmarks/floor.py` takes 0.8 to 1.1 ms. The aim was twice that floor.
**It is missed.** The one kept change saves under 1%. All runs are on four cores of a busy AMD EPYC virtual machine, at `85ff0c8a` or shortly after.

## Profile

72 learners, with a sample of the Python stack for each millisecond of CPU time, the kernel's included. One run.

| Part | µs per round |
| --- | --- |
| The shared model: update, merge, plan and snapshot 460, closing and noise 190, mixing 160 | 980 |
| Frames: system calls and TLS 400, decoding and creating 250 | 650 |
| Admission of rows 170; clock, ledger and driver 360 | 530 |
| The request, of which the body's encoding is 200 | 700 |
| Its completion and answer | 550 |
| The log's thread and the ids, of which syncs are 230 | 670 |
| Refits and merges of the local model | 310 |
| The event loop itself 230; maintenance 80; model history 45 | 360 |
| Total | 4,760 |

Two lines take over 3%: the sync, and the event loop's own code. No Python function takes over 55 µs by itself, apart from those that call the kernel or a native loop.
In `perf`, with 100 learners, the load generator took another 620 µs per member and round, the monitor 85, and the heartbeat process 7. The generator's profile is flat too: 22% generates rows, 10% encodes them,
15% sends and 7% records. It was left unchanged.

A start takes 0.5 s, of which TLS handshakes are 0.15 s. The benchmark's genesis follows them, so they delay no round.

## Variants

`experiments/young-rounds/compare_variants.py` runs them in one alliance of about 90 learners. A ratio has a standard error of 0.01, and each figure is one run. The control has about 40 page faults per round.
One costs 5 µs, and 25 are for the temporary arrays of refits and merges.

| Variant | CPU time | Page faults | Memory, MB |
| --- | --- | --- | --- |
| **Kept:** the name of an unused JSON column is not decoded | 1.006, 0.997, 0.986; that function had 45 µs | | |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 0.97, 0.98, 0.96, 0.97 | 23 to 27 | +1.5 |
| Also `PYTHONMALLOC=malloc` | 0.94, 0.94 | 23 | +2.5; +6.5 if forked |
| `PYTHONMALLOC=malloc` alone | 1.04 | 40 | +1.7 |
| `MADV_COLLAPSE` of all anonymous memory | 0.99 | 39 | +1.9 |
| `malloc_trim` at most every 20 s | 0.98, 0.97, 0.98 | 26 to 28 | +3.2 |
| Never | 0.97 | 12 | +8.8 |
| Higher thresholds of `malloc` | 1.01 | 40 | 0 |
| Debian's optimized interpreter | 0.97 | 38 | 0 |

The variants of the allocator trade memory for time. None was kept, because memory is the first limit: 1,500 learners do not fit into 62 GB. A fault on a huge page may also wait for the kernel's compaction,
which was not measured on a full host.

Of a forked learner's 30 MB after 11 s, 14 MB are copies of the parent's pages in which at most 32 words differ, probably reference counts. A roster of 900 members adds 2.5 MB at the start.

## The period of two cycles, again

[`period.patch`](idle-round.md#a-period-of-two-cycles-not-kept) applies to `85ff0c8a` with `git apply -3`, if its `_update_state` also refuses sums while `is_skipping_rounds`. It is still not kept.

| At round 300 | With the period | Without |
| --- | --- | --- |
| CPU time in ms; two alliances of 44 learners at the same time, seeds 302 to 304 | 3.61, 3.20, 3.19 | 3.94, 3.58, 3.54 |
| Their gain share | 0.873, 0.818, 0.823 | 0.867, 0.846, 0.844 |
| Their peak disagreement | 0.33, 0.24, 0.19 | 0.20, 0.17, 0.19 |
| Mean gain share of `simulate --members 32 --epsilon 28`, seeds 301 to 309 | 0.862; lower on seven | 0.883 |

It saves 10%, but a young alliance learns less. Six tests of `tests/learning` fail as before: a campaign is learned too late in three and too weakly in one, and in two, pulses of reports raise an error to 0.30, where the limit
is 0.25. Three expected failures pass with it, which was not traced.

## Why 0.6.0 sends more than 0.5.0

The cause is the [early windows of ungrouped parameters](young-windows.md). In 600 simulated rounds of 32 members, 0.5.0 sends 18.4 kB per round, the present code 20.9, and without those windows 17.8.

| Without them, in the first 300 rounds | Real learners, three runs | Simulated, four seeds |
| --- | --- | --- |
| Bytes | 0.80, 0.86, 0.87 | 0.85 to 0.87 |
| CPU time | 0.96, 0.99, 1.00 | |
| Change of the gain share | -0.001, +0.019, -0.017 | -0.011 to +0.005 |

They stay. They gain nothing measurable in the benchmark, but without them a small alliance can miss a strong effect for minutes, and all eight cases of their test fail. Their cost ends after about 1,500 rounds.

## What stands in the way

The interpreter takes about 2 ms by itself, spread over hundreds of functions that each run once on cold caches. The largest single lever, the period, gains a tenth. Twice the floor would need the round, the links and
the ingest in native code, or fewer rounds per second.
