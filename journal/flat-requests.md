# One flat path from the socket to the acknowledgement

## Problem

A learner gets one 300-row batch per round and wakes with cold caches, so its cost follows the
distinct code that it touches. In 0.3.0 a batch cost about 2.3 ms of a round's 4.9, against 1.3 of 2.8
in 0.2.0, which had no ids, times or watermark. Saturated ingest had fallen to a third of 0.2.0's, and
the new local model had added about 10 MB.

**The saturated rate of 500,000 rows/s and 0.3.0's memory were missed.**

## Method

Six to nine real learners of each variant ran side by side on a 32-core AMD EPYC virtual machine at a
load average of 20 to 40. Only figures of one run compare. A whole round has a standard error of 30 to
70 µs, so small gains come from thread CPU timers around each stage. Memory is the mean of a forked
learner's private dirty pages, between its 25th and 90th second.

## CPU, each change by itself

| Change | Gain per batch, µs |
| --- | --- |
| The encoder returns a `PackedBatch` of bytes in one native call. JSON needs no regular expression, closure or NumPy call. | 128 of 189 in the encoder's Python |
| Later stages take those bytes, instead of calling `tobytes` eight times | About 20, and 30 in the completion |
| XXH3 instead of SHA-256 for the digest that recognizes a retry | 32 |
| The feed's profile counts natively | 70 |
| These four together, whole learner | 360 ± 90 |
| The local model's fraud sums fade natively, and only in fields that use them | 63 |
| An id lookup ends when no filter matches, prefetches further, and keeps the GIL if it is short | 62 |
| A body that arrives in one read is not copied, and the HTTP layer makes five fewer calls | 22 |
| A CSV header's checks are cached with the header | 6 of 20, warm |

The digest detects a producer's mistake, so it need not be cryptographic. A stored digest that does not
match is compared with those of versions 1 and 2, so a retry across an upgrade is still recognized.
Fraud reports, unfenced history and batches with known ids still unpack into NumPy arrays.

All stages of a batch now sum to 1.64 ms, against 1.00 for 0.2.0 in the same run; its encoder's kernels
are counted in its Python. The difference is ids and the watermark (0.25), packing and writing the log
(0.15), stricter parsing with two more columns (0.09), and more queues and checks (0.15).

A single-row score, with one native call for its terms, costs 510 µs, against 615 in 0.3.0 and 535 in
0.2.0.

## Saturated ingest

Thousands of rows per CPU second, from four producers of 300-row batches, with the learner on one core:

| | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Now | 399 | 346 | 317 | 250 |
| 0.3.0 | 333 | 281 | 258 | 256 |
| 0.2.0 | 1,003 | 988 | 1,098 | 668 |

Of about 770 µs per batch, the log takes 145, the JSON scan 105, id lookups 65, id and row segments 70,
the local model with its refits 65, the id table and the watermark 60, HTTP with the response 110, and
the remaining Python 150. No stage is a fifth, so the target needs most of them halved.

## Memory

| Change | Gain, MB | Cost |
| --- | --- | --- |
| No `np.median` in a refit, which imported `numpy.ma`, and one copy less of the sample per checkpoint | 3.4 | |
| `malloc_trim` after each refit, segment task and checkpoint, and otherwise every 60 s instead of 15 | 1.1 | 7 page faults and about 25 µs per round |
| A refit takes the list of new rows instead of a joined copy | Not measured by itself | |

The mean is now 26.3 MB, against 22.5 in 0.3.0. The local model's sample, new rows and fit are most of
the difference, and a refit adds 7 MB while it runs. In one run of `benchmarks/daemon.py --part plain`, the
largest private memory of a young learner was 50 MB against 40, and 47 against 41 after a restart.

## Tails

- Scheduling a 50,000-row batch took 3 to 5 ms in one step, sorting its rows 3, and starting a refit 3.
  Rows are now scheduled in the steps in which they are learned, and sorted 4,000 at a time. The longest
  step is 1.1 ms. A test compares answers and models with those of one step.
- Handshakes were limited to 128 although 512 connections are allowed, so a burst was reset. They now
  also use the free connection slots, which keeps the same bound on descriptors.
- Five seconds after a stall of 20 s, three learners acknowledged within 18 ms again, and no score had
  taken over 24 ms. This needed no change.

Three things still hold the event loop for over 2 ms: copying the state for a checkpoint (3 ms on
average and up to 7, every two minutes), the costliest rounds, and the disk reads of
`POST /v1/check-reports`. Those reads cannot simply move to a thread, because a checkpoint may delete
their segment, which would then count as damaged.

## Tried and dropped

| Option | Result |
| --- | --- |
| One loop per column role in the JSON scan | At most 10 of 100 µs, not resolved |
| With that, digits parsed eight at a time without branches (`experiments/flat-requests/word-digits.patch`) | 4, 1 and 37 of about 95 µs, for 50 lines of C. Seven of 18 columns have one digit, which the plain loop predicts. |
| Moving the log's thread to the event loop's core before each write | 33 ± 63 µs |
| `malloc_trim` every second | 5 MB, but 117 page faults per round against 32, and 157 µs |
| A fixed mmap threshold of 128, 256 or 512 kB | 4.6, 0.3 and 0.5 MB. The first triples the page faults, and would map the codes of each batch over 21 kB. |
| Prometheus's text written without prometheus-client | 2.5 MB with the first CPU changes. Reverted: the format is a library's job. |

Writing on the event loop and syncing on a native thread gained 50 to 110 µs in a prototype. It was not
built, because a write or an id lookup would then block rounds during a disk stall.

The wrong guess was that the scan is bound by mispredicted branches. The other was that a busy learner's
threads cost the same on any core: unpinned, a saturated batch took 1,225 µs against 810 on one core, but
with one batch per round the core makes no measurable difference.
