# CPU per request, memory and restart time without the prefetcher

## Problem

With the object prefetcher and huge pages gone, and a stricter encoder, a single-row score cost a third
more than in 0.2.0, and the target was half (150 µs against 290). A batch's request and acknowledgement
should cost 350 µs. A plain learner had 41 MB of private memory, and 60 after a replay, against 35.

**These three targets were missed.** The restart target of 1 s was met.

## Method

`experiments/request-cpu/compare_requests.py` interleaves requests to four to six real learners of each
variant, and takes the median CPU time of the event loop. Each learner gets 20 scores a second, or 5
repeated batches, which are encoded and acknowledged but not written. The machine, a 32-core AMD EPYC
virtual machine, had a load average of 12 to 17. There 0.2.0's score costs 520 to 600 µs, twice what it does
on a quiet machine, so only figures of one run compare. At 1,000 requests a second a score costs about a third
of this: the rest is cache misses after each wake-up.

## CPU, each change by itself

| Change | Gain per score, µs, of about 790 | Per batch, of about 1,000 | Kept |
| --- | --- | --- | --- |
| No histogram call per request (kept as a buffer of 32 observations) | 59, 67 | 59, 16 | Yes |
| No id and time arrays in a batch for scoring | 61, 67 | | Yes |
| A sigmoid without NumPy's five calls (measured with `math.exp`, kept as a kernel) | 107, 90 | | Yes |
| Index an array instead of unpacking it | 58, 45 | | Yes |
| The four as built | 162, 167 | 7, 28 | |
| Skip parsing and routing of a repeated head (`repeated-head.patch`) | 128, 122 | none | No |
| Remove ten small calls from the HTTP layer, with their checks | 23, 39 | 12, 27 | No |
| No regular expression at the start of JSON | 9, 10 | 6, 32 | No |
| Debian's optimized Python build | -15 | 37 | |

Two bounds say why more would not meet the targets. A learner that answers 200 without reading the
request costs 110 to 190 µs per score. One that calls the encoder and the model with no parser, router,
token, limit or metric costs 539 against 700 per score, and 687 against 921 per batch.

The repeated head is a second path around the token check. It needs the head and the body in one read
and no header that varies, and a batch's sequence always varies.

`perf` shows no hot spot: half of a batch is in the interpreter, spread over hundreds of symbols, a
fifth in the kernel and a tenth in the encoder. The wrong guess was that gains add up. Part of each cost is
the first use of interpreter code, and moves to the next caller.

## Memory and restart

From `benchmarks/daemon.py --part plain`, one run each.

| Change | Gain |
| --- | --- |
| `OPENBLAS_NUM_THREADS=1` before NumPy is imported. Its 31 threads spun at each start. | 2.6 s of CPU to 0.5 |
| `malloc_trim` a second after the start, and then every 15 s | 1.3 MB; 11 MB after a replay |
| One malloc arena | 0.9 MB; 1.1 MB of PSS when forked |
| Noise from `os.urandom`, so that `cryptography` is not imported | 1.7 MB, 25 ms |
| No `importlib.resources` | 0.4 MB, 7 ms |
| `gc.freeze()` after the imports | 38 ms per full collection |
| systemd's `RestartSec`, from 2 s to 250 ms | 1.75 s, on paper |

Imports are about 28 MB of what remains: NumPy 6.8, the interpreter 3, click with what it loads 2.6, asyncio 2.1.
prometheus-client takes 3.4, because it imports an HTTP server and client. Without it the target would
be about met. A lazy import would only hide that until the first scrape, so the benchmark scrapes.

Under a profiler, a restart spends 0.02 s on a roster of 1,000, which holds no signature check,
0.07 s on the encoder and 0.1 s on replaying 300 batches. The imports take 0.3 to 0.5 s.

## Result

Three alternating runs of `benchmarks/daemon.py`, at a load average of 27:

| | Now | 0.2.0 |
| --- | --- | --- |
| Score at 20/s, µs | 612, 466, 389 | 578, 406, 389 |
| Repeated batch, µs | 882, 946, 644 | 604, 418, 431 |
| Private memory, MB | 39.1, 40.2, 40.2 | 42.8, 42.7, 42.8 |
| PSS of 32 forked learners, MB | 23.4, 23.5, 23.4 | 19.2, 19.0, 19.1 |
| Restart, ms | 625, 508, 803 | 424, 299, 560 |

`benchmarks/throughput.py` found what the ten-minute benchmark could not: past a million remembered
ids, each new id cost a disk read, and 300-row batches fell to 70,000 rows/s. Filters for every
segment brought that to about 160,000. 0.2.0, which remembered no ids, had 600,000.

## Spellings that left the native encoder

A CSV body with `12,50 €` was over 100 times slower than a plain one. The wrong guess was the currency
sign: converting it natively gained a fifth. With a comma as both delimiter and decimal mark, each integer
cell was parsed into the next one, did not end at its own end, and went to Python.

Encoding time of 300 rows in which every row has the spelling, as a multiple of the plain body's in the same
process (about 100 µs). Medians of 20 calls, in three alternating runs:

| Spelling | Before | After | Change |
| --- | --- | --- | --- |
| `"12,50 €"` with `decimal=comma` | 143 to 166 | 1.1 | A number ends with its cell (104 to 122 with only the next change) |
| `$1,234.50` | 16 to 18 | 1.0 to 1.1 | One currency and groups of thousands |
| `12,50 €` between semicolons, with no stated mark | 30 to 36 | 1.1 to 1.2 | The last mark is the decimal mark, unless three digits follow |
| Times with `+00` or ` UTC` | 18 to 22 | 0.9 to 1.0 | More zones |

`$12.50`, times with `Z` or `+01:00`, and text, zero-padded and UUID ids were already native. Python still
converts refunds, `{GUID}` ids, and non-ASCII or padded categories, at 3 to 5 µs per cell. The changes cost
50 native lines. A file's time with one of the new zones is now cut to microseconds, as in a body.

## Arrays and transients

tracemalloc finds 8.0 MB after the imports, with a roster of 1,000: long flows 1.3, the roster 1.0, the
mechanism's sums 0.5, `CommonErrors` 0.5, and nothing else above 0.42. The last two are float64, and
narrowing them would change results. The largest transients are a join's merge (1.7 MB), `compute_posterior`
in the first cycles (1.4), `plan_cycle` (0.8) and `add_drift` (0.7).

| Change | Gain | Kept |
| --- | --- | --- |
| A long flow per link seen, instead of 16 | Up to 0.8 MB allocated, with 6 links | Yes |
| One roster tuple in the cache of ring orders | Two thirds of 0.19 MB, computed | Yes |
| Mask a frame in place | A 2 MB frame: peak from 8 to 2 MB, CPU from 6.5-8.1 to 0.5-0.6 ms. A 15 kB frame: at most 3 µs | Yes |
| A fixed `M_MMAP_THRESHOLD` of 256 kB | 1.1 to 1.6 MB forked, 0.8 to 0.9 plain, but 50 page faults per round against 27 | No |
| The same with a trim threshold of 4 MB | None forked, 0.5 MB plain | No |
| `PYTHONMALLOC=malloc` | Loses 1.6 MB forked, 1.2 plain | No |
| Compile the encoder in the fork server | 0.25 MB, within the noise | No |

The kept changes together, in three paired runs of seven forked learners and a plain one, for 12 s at
1,500 rows/s:

| Private memory, MB | Before | After |
| --- | --- | --- |
| Plain | 40.5, 40.6, 40.4 | 39.9, 39.9, 40.1 |
| Forked | 24.1, 23.4, 23.6 | 23.2, 23.1, 23.4 |

**Both memory targets are still missed.** A plain learner grows by 12 MB after its imports, so about 11 MB
of a forked one are copies of its parent's pages, which smaller arrays do not reduce.

## Saturated ingest

Thousands of rows per CPU second, in 300-row batches on one core, in three alternating runs of 3 s:

| | Before | After |
| --- | --- | --- |
| JSON columns | 279, 244, 214 | 278, 286, 184 |
| CSV with `12,50 €`, sent after the JSON | 7.9, 7.5, 8.1 | 195, 195, 201 |

**JSON did not measurably change, and 0.2.0's 600,000 rows/s is still missed.** `perf` gives the kernel 31%,
the interpreter 29%, NumPy 9% and the encoder 8%. The main thread takes 61%, the batch log's thread
with its id lookups 26%, and segment writes and merges 14%. `_apply_mask` and `encode_record` had 0.4% of
py-spy's samples each, so `encode_record` and the JSON scan were left as they are.
