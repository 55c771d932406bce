# CPU per round, and 1,000 learners on one machine

The first part is the first attempt, which ended at 3.2 ms. [The second attempt](#the-second-attempt)
and [the third](#the-third-attempt) follow it.

## Problem

The target was 2.0 ms per learner and round. The baseline took 3.3 ms with 600 learners and 4.6 ms
with 1,000, where acknowledgements also took seconds. The result is 3.2 ms at 1,000, with the flow
limiter and a heavier local model added meanwhile: a miss.

Timers around each part, with 100 learners at the real cadence, gave these microseconds of 3,900:

| JSON and encoding | Core's Python | TLS links | Disk thread | Write completion | HTTP | Noise | Mixing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 720 | 550 | 550 | 340 | 340 | 300 | 270 | 165 |

`perf` put 42% in the interpreter, 20% in the kernel and under 20% in native numeric loops.

## Method

The same code took 2.0 to 4.4 ms depending on what else the machine ran. It is *cheaper* when it is
starved, because work then arrives in bursts on warm caches. Variants therefore ran at the same
time, as separate clusters of 24 to 48 learners for 120 to 200 rounds. Two identical variants gave
3.368 and 3.355 ms. Each row below is one such pair, so differences under 0.03 mean nothing.

## Kept

| Change | Own gain, ms | Other effects |
| --- | --- | --- |
| Plain JSON bodies encoded in one native pass | 0.30 | |
| The fork server fills its heap's free blocks and initializes OpenSSL before forking | 0.11 | 1.5 MB less PSS. It helps forked learners only. |
| Writes handed over on a socket pair, with the wake-up last in the callback | 0.11 | The socket pair alone gave 0.02. |
| Indexes bit-packed in the batch log: about 13 bytes per row, not 35 | 0.08 | Disk traffic at 1,000 learners fell from 155 to 90 MB/s. |
| Age merge and log mask in C instead of NumPy | 0.07 | |
| The snapshot copied, and the spend projected, only when they change | 0.04 | |
| No `np.median`, which imports `numpy.ma` after the fork | Not measured | 3 MB less PSS. It came back once, so a test now lists late imports. |
| Snapshots fetched as base64 float32 | Not measured alone | With 20,000 JSON numbers, short 1,000-learner runs missed hundreds of snapshots. |
| Sends spread over 70% of the round, not 50% | None resolved | See below. |

The wider spread ran alternately with the narrower at 1,000 learners, three times each, both with a
saturated disk. Rounds on time were 99.6, 99.99 and 99.99% against 95.9, 99.6 and 99.7%, and scoring
p99 60 to 128 ms against 95 to 125. It leaves 60 ms for transit. On a slower link a release is
sometimes mixed one round later.

## Tried and dropped

| Option | Result |
| --- | --- |
| 28 modules of the daemon, core, protocol and storage compiled with mypyc | 3.70 to 3.51 ms, for a 78 s build and classes that the fault tests can no longer wrap |
| Debian's optimized interpreter instead of an unoptimized build | 3.95 to 3.87 |
| Fifteen fewer Python functions per request (structs for dataclasses, no `parse_qsl`, no generator context manager) | 3.18 to 3.19 |
| Prefetching the 3,600 cache lines of Python objects that a traced round had touched | 3.62 to 3.59 |
| Each learner pinned to one core | 3.36 to 3.61, on a busy machine |
| Huge pages for the heap | No gain in two attempts, both confounded (the collapse was inside the timing; the machine was overloaded). PSS rose to 21 to 45 MB. |
| No maintenance thread | 3.19 to 3.14; reloads and timeouts need it |

The first wrong guess was that interpretation is the cost. The interpreter's hottest instructions
are loads of attributes, globals and code objects, and a pointer chase after a 200 ms sleep takes
184 ns per line, or 424 ns with one line per page. The second was that prefetching would then help,
as it does in that chase (38 and 66 ns). It did not, and why is not known.
`experiments/cpu-per-round/` has both programs.

A process that does only the I/O takes 0.78 ms at 1,000 processes (`benchmarks/floor.py`), so
neither TLS nor the kernel explains the miss. What remains is about 190 distinct Python functions per
round, of which none stands out. Moving links, ingest and the ledger into native structures was not
attempted: it would rewrite the code that the promises rest on.

## The disk

Seconds of ack latency first looked like a CPU problem. Sampling the disk showed 2 ms per
operation at about 15,000 operations per second, and 0.15 ms in the one run that kept up. Once a
producer falls behind it sends without pause, which keeps the disk saturated.

Saturated throughput of 10 kB appends from 1,000 threads, on a shared machine:

| Append | Syncs per second | CPU per sync, µs |
| --- | --- | --- |
| Over zeros written in advance (kept) | 15,000, 15,500 | 231, 248 |
| Plain append | 13,300 | 362 |
| `fallocate` | 13,100, 12,300 | 251, 272 |
| `fallocate` and `O_DIRECT` | 22,600, 18,400 | 186, 205 |

`O_DIRECT` is the next step if the disk limits again. It was left out because it needs aligned
rewrites of confirmed data, a path for file systems without it, and new power-cut runs. Packing the
rows, with less CPU, was enough to keep up. The first 3 s of load still have a p99 of 500 to 800 ms.
Every log then grows for the first time at once; that this is the cause is a guess.

## The daemon's design

These were chosen from the starting design's cost table, without further comparison: httptools
instead of aiohttp; peer sockets drained once per round, with TLS on memory buffers so that a link
costs one `recv` and one `send`; one thread per log; and one queue of 1 ms steps per API scope.

## The second attempt

The first attempt had no profile by Python function, because `perf` cannot name them in 3.11 and a
tracing profiler warms the caches. `experiments/cpu-per-round/profile_functions.py` samples the running
function from a signal handler, in a real cluster. It showed that a function of five lines costs 5 to
30 microseconds when it runs once per wake-up, and that no part was cheap:

| User time per round, microseconds | Interpreter | Other libraries |
| --- | --- | --- |
| HTTP, routing and API | 480 | 260, with the body's encoding |
| Links, TLS, overlay | 445 | 260 |
| The round: clock, schedule, spend, mixing | 335 | 660 |
| Ingest and the local model | 230 | 250 |
| Disk thread and its hand-over | 170 | 30 |
| All, with smaller parts | 1,810 | 1,530 |

So the work was split by path, and each path had to touch far fewer objects. The other paths are in
[ingest-path-cpu.md](ingest-path-cpu.md) and [numeric-loops.md](numeric-loops.md). These figures are
for links and the round. Each is the profile's sum, in microseconds, over the functions concerned, on a
machine whose load moved all figures by up to 20%.

| Change | Before | After |
| --- | --- | --- |
| A link's state, validation and frame header in one native structure (`protocol/_link.c`) | 190 | 85 |
| The overlay skips its selection while no link has changed and no timer matters | 73 | 9 |
| One native `recv` without an exception for an empty socket, one native loop of sends, and the frame rate charged only for a backlog | 215 | 140 |
| Clock votes every fifth round while they agree, and one clock call per round instead of three | 47 | 16 |
| A timerfd instead of the loop's timer, which took a second loop iteration to free, and a flatter driver | 87 | 38 |

One trap: the link module checks that a peer's clock is finite, and `-ffast-math` would have compiled
that check away. `protocol` is built without it, and a test sends NaN and both infinities.

These gave nothing. They ran side by side in one cluster of 72 learners (`compare_variants.py`), which
removes the confounding of the earlier attempts:

| Variant | CPU per round, ms | PSS, MB |
| --- | --- | --- |
| None | 2.50 | 18.7 |
| The whole heap collapsed into huge pages | 2.47 | 45.9 |
| Each learner pinned to a core | 2.51 | 18.7 |
| `SCHED_BATCH`, so that a wake-up preempts nobody | 2.54 | 18.8 |

Nor did one pair of TLS memory buffers shared by all links, meant to stay warm from link to link: TLS
took 0.51 of the mixing loop's time with it and 0.52 without.

## The third attempt

The benchmark was at 2.12 ms, and per-link send times were about to add to it. The aim was 0.25 ms
less, or 12%. **The gain was 9%: a miss.**

This time every comparison ran near the real density, with 150 to 180 learners on six cores. Other
work loaded the rest of the machine, so a round took 2.4 to 3.8 ms, and the microseconds below are on
that scale. A variant's mean has a standard error of 15 to 20. Per-link send times are in neither side.

Two clusters of 84 ran at the same time on those cores, one before the changes and one after:

| Run | Before, ms | After, ms | Gain |
| --- | --- | --- | --- |
| `meshwell bench --members 84 --rounds 1500 --seed 11` | 2.66 | 2.43 | 9% |
| 60 rounds, with the recording of addresses moved before them; three runs | 3.06, 3.52, 3.82 | 2.89, 3.14, 3.36 | 5, 11, 12% |

In the first run, scoring p99 went from 4.9 to 4.7 ms and PSS from 18.8 to 19.8 MB. Acknowledgements
had a p99 of 1.9 and 1.4 s, probably because the disk was shared.

### Where the time went

Of 3,000 µs, the interpreter's library took 1,080, the kernel about 750, the consensus loops 300 and
OpenSSL 200. The interpreter's hottest instructions follow a load of a value's reference count, an
instance's values, a global's entry or a code object. Only 8% of its samples were on a function's first
instruction. So the misses are mostly for data, and each waits for the previous one.

### Kept

| Change | Own gain, µs | Method |
| --- | --- | --- |
| Prefetching each callback's objects (`node/prefetch.py`) | 150 | One cluster |
| Fewer cold objects: the five changes below, not measured apart | about 130 | Profiles of two clusters |
| The residuals are prefetched while the normals are computed | 14 | The profile of those loops |
| Runs of one-digit JSON values are parsed four at a time | 10 | The profile of that loop |
| A link's stream is split into frames in C | 16: not resolved | One cluster |

- `Learner` had 32 attributes. From 30 on, CPython 3.11 does not specialize access to them, so each
  was looked up by name. `dis.get_instructions(adaptive=True)` in a running learner showed this.
- It also showed unspecialized reads of enum members, and stores to the HTTP exchange, a `Struct`.
- A plain body's batch stays as bytes, so neither ingest callback creates an array.
- A log frame is encoded with two checksum calls and prepared formats.
- The maintenance thread waits on a bare lock, for 1.5 s instead of 1. Without the thread a round
  took 50 µs less, which bounds this gain. A reload is noticed 0.25 s later on average.

### Why prefetching had failed

A prefetched line costs about 25 ns here, against 300 ns in a pointer chase. The gain therefore depends
on how many of the lines are used, and a generous set costs what it saves:

| Recorded set | Lines per round | Interpreter's gain, µs | Prefetching, µs | One recording of all callbacks |
| --- | --- | --- | --- | --- |
| Whole types, all constants and 256 bytes of each table | 7,600 | 260 | 220 | 14 ms |
| **Only the version fields of plain classes, only functions that ran, no constants** | about 5,000 | 200 to 300 | 100 | 15 ms |
| Only what executed instructions used, from a trace of opcodes | about 4,000 | 260 | 120 | 100 ms, and 3 MB |

The kept design costs about 1 MB per learner, and a recorded call takes 2 to 10 ms longer. A callback is
recorded after 160 to 320 calls, and then at intervals that grow twentyfold. An earlier first
recording could catch a learner that still waits for genesis. All connections share one set, from one
sampled read, so it usually fits the most frequent request. The gain was measured on Python 3.11 only.

### Tried and dropped

| Variant | Gain, µs |
| --- | --- |
| `O_DIRECT` appends with `RWF_DSYNC` | -3 |
| `RWF_DSYNC` instead of a separate `fdatasync` | -29 |
| No glibc fastbins | 8 |
| Filling the heap's free blocks again after startup | -53 |
| Again, at this density: the heap on huge pages; pinning to a core; one outgoing TLS buffer | 3; -10; -6 |
| Prefetching one line of each page first; in random order; again after mixing | -15; -19; -20 |
| Also prefetching constants and imported modules' entries; allocator pools; what native objects point to | -18; -5; -4 |

What remains is about 730 µs in the interpreter, 630 in the kernel, 310 in the consensus loops and 200
in OpenSSL, of 2,550. No Python function has more than 25 µs of interpreter time.

## At full size

`meshwell bench --members 1000`, three runs each on a quiet machine. The rows are from different days
and machines, on which `baseline` took 4.31 (300 rounds), 4.48 and 4.27 ms (150 rounds).

| Commit | CPU per round, ms | Ack p99, ms | PSS, MB | Gain share | Violations |
| --- | --- | --- | --- | --- | --- |
| e01ba5b, after the second attempt | 2.10 to 2.13 | 7.3 to 7.8 | 20.8 to 21.6 | 0.9416 to 0.9431 | [One](snapshot-noise.md) |
| 6505faa, after the third, with per-link send times | 2.39 to 2.46 | 8.2 to 13.3 | 22.4 to 22.6 | 0.9386 to 0.9402 | 0 |
| f343685, with the member scale computed per draw | 2.30 to 2.42 | 7.3 to 11.4 | 22.3 to 22.7 | 0.9406 to 0.9439 | 0 |

A gain of 9% and a cost of 13% predict 2.2 ms. So at full size the gain is smaller or the cost larger than
on six cores; they were not separated. The send times stay, because a leak comes before CPU time.
6505faa also has the coupling that was [reverted](snapshot-noise.md#a-retuning-that-was-reverted).

`compare_variants.py 1000` later ran six variants side by side in one cluster, once, on a shared machine:

| Variant | CPU per round, ms |
| --- | --- |
| Control: no prefetching | 2.63 |
| **Prefetching, as shipped** | 2.46 |
| The control with all send offsets zero, still through the thread | 2.52 |
| The control with its heap on huge pages | 2.61 |
| The control, pinned to a core | 2.68 |
| The control under `SCHED_BATCH` | 2.60 |

Prefetching keeps its gain at full size. Zero offsets save only 0.11 ms here, and would leak.
The profile is flat: about 770 µs in
the interpreter, 250 in mixing, 180 in TLS and 300 to 380 on the sending thread. The load generator takes
another 830 µs per batch from the same cores. A wider window for the sends was rejected: it would help
only a machine with many learners.

The added CPU time probably also undid part of the gain under `kill-tenth`: the survivors' p99 was 33 to
55 ms before both changes, and 85 to 119 ms at c1138c7.

Runs of the fault scenarios beside long simulations were discarded twice. Even `none` had an
acknowledgement p99 of 9 s there. The 13 runs of the second set had no violation. One default run on 13
shared cores was stopped, because its learners became ready 34 s after the load was due.
