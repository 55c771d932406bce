# The numeric loops

## Problem

In a cluster of 48 learners the native loops took about 850 µs of a round's 3,300 µs in user mode
(`experiments/cpu-per-round/profile_functions.py 48`). The first guess was that they wait for DRAM,
like the interpreter. That was mostly wrong: with one learner, and so with warm caches, they still
took 541 µs against 732 with 100. They were calling the scalar math library, or were long dependency
chains.

## Method

`experiments/cpu-per-round/numeric_loops.py 100` cycles through 100 learners' states, with 300 rows
and 6 links per round. The machine, a 32-core AMD EPYC with AVX-512, was shared, and one build
varied by 40% between runs. Small changes were therefore compared in one process that loaded both
builds and picked one at random for each call.

## Result

Microseconds per round, in three alternating runs on one core. The flow limiter gained two more sums
per link and an array of shares in between, so its row understates the change.

| Loop | Before | After | After, `--small-pages` |
| --- | --- | --- | --- |
| Local model | 111, 109, 98 | 32, 31, 30 | 34, 34, 38 |
| Rows into the residuals | 66, 62, 55 | 23, 21, 21 | 28, 30, 33 |
| Step | 59, 67, 52 | 32, 32, 32 | 33, 33, 32 |
| Random bytes | 48, 48, 38 | 26, 24, 25 | 27, 25, 30 |
| Normals, mask and drain | 51, 48, 40 | 56, 54, 51 | 58, 56, 55 |
| Index packing | 21, 20, 19 | 9, 8, 8 | 9, 8, 8 |
| Accountant's charge | 12, 13, 10 | 8, 8, 9 | 9, 8, 10 |
| Snapshot and release sums | 35, 31, 26 | 38, 31, 33 | 40, 35, 36 |
| Mixing | 235, 242, 177 | 177, 178, 163 | 185, 180, 191 |
| All, with quantization and the Python around them | 659, 661, 530 | 418, 404, 388 | 440, 426, 450 |

The aim was to halve everything but mixing. It fell by 43%: the normals and the sums did not move.
A build for AVX2 alone took 631 µs and one for SSE2 alone 1,008, in one run each.

## Each change

| Change | Own gain, µs | Notes |
| --- | --- | --- |
| Local model: a parameter's four floats are one vector, the four sigmoids one polynomial, the gain one division, and the losses one logarithm of a product per 16 rows | 88 to 19-40, warm | Each row waits for the previous one's update, so rows cannot be batched. |
| Local model: prefetch 8 rows ahead, between the updates | 18 to 23 | Prefetching 16 rows and then learning them left loads and arithmetic in turns. |
| Residuals: 32 rows gathered, then one vector `exp`, then scattered | 45 to 13-26, warm | Always 32 lanes, so that a row's rounding does not depend on its position. The logit is clamped on its bits, so NaN cannot depend on the compiler's operand order. |
| Residuals: prefetch both ends of the 24-byte element | 10 to 13 | A quarter of the elements span two lines. |
| Step: inline `exp2` and `log2` polynomials instead of `powf` and `expf` | 57 to 17-22, warm | Each library call spilled every vector register. |
| Step: chunks of 64, with 10 streams prefetched | 2 to 13 | |
| AES-256-GCM in one call instead of a CTR context | about 22 | The library's GCM ran at 12 GB/s and its CTR at 4.5, which does not use VAES. It needs `cryptography` 47. |
| Noise in five chunks, each under its own key | none; about 5 lost | It saves 384 kB. The 480 kB buffer probably stayed in the 1 MB L2 cache. |
| Packing: one field transposed, then 8 indexes per store | 12 | The format is unchanged. |
| Accountant on lists | 3 | |
| Sums in C instead of `np.add` | none in this benchmark | In the cluster the snapshot's call fell from 44 to 19-24, together with huge pages. |
| Mixing: accounts aligned and on huge pages | 14 to 22 | |
| Mixing: prefetch shares, spreads, payloads and output too | 21 | Two blocks ahead instead of one gave 5 to 10 more. |
| Mixing: a table of steps instead of `exp2f` per block and link | 6 to 8 | |
| Mixing: offsets inside the main loop, no `memset`, a clamp on the magnitude | 3 to 12 | |

## Huge pages

`allocate_array` puts a learner's long-lived arrays, about 2.9 MB, on two huge pages. A first trial
with glibc's tunable gave 732 to 529 µs, in single runs on the noisy machine. Once the loops
prefetch, the gain is 22 to 62 µs. It costs the unused 1.1 MB of the second page. It was kept because
CPU is the required figure that is closest to its limit, and memory is well within its own.

## Memory

A forked learner had 18 MB of PSS in a cluster of 48, so the goal of 15 MB is missed. The arrays are
4.1 MB and the rest of its own heap about 2 MB. Most of the remainder is the parent's heap, copied
page by page; the likely cause is writes to reference counts and specialized bytecode.

## Dropped or not done

| Option | Result |
| --- | --- |
| A table of steps computed in double precision | Last bits differ from those that earlier releases decode. The table uses the old expression. |
| `-funroll-loops`, `-fschedule-insns`, `-mtune=znver3` for mixing | 4%, 5% and -3%; not worth flags for one compiler |
| Mixing in 16-bit integers | Not built. By operation count, converting the limits and pulls costs what the narrower clamp saves, and the weighted sums need floats. |
| One native module for the whole package | The import rules could no longer tell which layer calls the privacy loops. `consensus` went from two modules to one. |

Mixing is now bound by arithmetic: about 470 vector operations per block and link, or 0.47 million
per round. At two per cycle and 3.1 GHz that is 76 µs, against 97 µs measured warm at best.

## What each kernel of 0.3.0 gains

The first four rows are from `experiments/numeric-loops/measure_kernels.py`: the range of three runs,
each the best of 15 calls with warm caches, at a load average of 24 on 32 cores.

| Kernel | Work | Native | NumPy |
| --- | --- | --- | --- |
| `_mechanism` | 2,100 rows | 250 to 330 µs | 970 to 1,110 µs |
| `_local_model` | 2,100 rows. Each depends on the last, so NumPy runs the test twin's loop. | 430 to 480 µs | 2.2 to 2.3 s |
| `_averaging.compute_trimmed_means`, now in `merge_parts` | 6 parts of 800 columns | 19 to 34 µs | 280 to 400 µs |
| `_hash_table.merge_entries` | 300 ids into 24,000. NumPy inserts only keys into a sorted array. | 8 to 11 µs | 49 to 86 µs |

The others are measured in [dishonest-members.md](dishonest-members.md) (`mix_step`),
[watermark.md](watermark.md) (`_rows`, and the Bloom filter against reading the disk),
[strict-encoder.md](strict-encoder.md) (`_encoder`, against library parsers) and
[workload-generator.md](workload-generator.md) (`_workload`). `_evaluation.c` states its own gain.
