# Head templates, numbers in blocks, and what is left of a request

## Problem

With one 300-row batch per round, the request's callback took about 650 µs and its completion 455
without the local model, of a round's 4,600. The budgets were 400 and 240, and saturated ingest should
reach 500,000 rows/s. [flat-requests.md](flat-requests.md) and [request-cpu.md](request-cpu.md) had
found that small trims gain little.

**The request is a quarter cheaper. Both budgets and the saturated rate are missed.**

## Method

Eight to twelve real learners of each variant ran in one alliance, on a 32-core AMD EPYC virtual machine at a
load average of 19 to 35. A thread CPU timer around each of the two callbacks gave each learner's median
over 130 batches. The mean of those has a standard error of 2 to 7 µs, where a whole round's has 40 to 70.
Only figures of one run compare.

## Kept

| Change, each on top of the previous | Request, µs | Completion, µs |
| --- | --- | --- |
| Before, at 017b6d4 | 580 | 573 |
| A head's template is parsed and routed once | 489 | 583 |
| A JSON column's numbers are parsed in blocks | 452 | 578 |
| One kernel for the id rules, one object per kind of row, no copy of a record or of unmasked times | 431 | 391 |

The last row also has the local model's queue of batches, which was added at the same time. In the
profile, the scheduler's own part fell from 165 to 130 µs, and the model's from 185 to 103 on average.
Waiting rows that arrive in order are no longer sorted and copied: 17 µs per round became 7.

A checkpoint joined all waiting rows on the event loop, which took 4.6 ms for 90,000 rows. It now takes
references to their arrays in 0.03 ms, and the log's thread copies them without the GIL.

### Head templates

An earlier prototype skipped the parser for an identical head. It was a second path around the token
check, and a batch's head is never identical. Now `split_head` replaces the sequence and the length by 0 in
*every* head, and the parser and the router see only that template. They are then a pure function of it, which
`lru_cache` stores until the tokens change. llhttp still validates every distinct head and decodes chunks.
The connection counts the bytes of a body that has a length, so an `Upgrade` offer needs no second parse.

With warm caches the HTTP layer takes 4 µs instead of 10. A head with a new `cursor` misses the cache,
and takes 9 to 14. httptools reports no offset, so a chunked body is fed to it in parts that end
wherever the body could end. A blank line in the data therefore counts toward the limit on chunks.

### Numbers in blocks

Warm scans of a 23 kB body, alternating in one process, in µs:

| Scan | Run 1 | Run 2 |
| --- | --- | --- |
| One value at a time | 92 | 63 |
| Eight digits at a time (`experiments/flat-requests/word-digits.patch`) | 75 | |
| Commas first, digits in a vectorized loop, then one conversion per value | 68 | 44 |
| **Also range checks and buckets in vectorized loops, and unused columns** | | 33 |

The scan was bound by instructions, not by mispredictions: a one-digit value took 8 ns. The word-digits
patch had seemed to gain nothing because separate runs on a shared machine differ by a factor of two.
JSON rows and CSV are unchanged. These figures are for AVX-512; other instruction sets were not timed.

## Bounds, and trials that were dropped

Each row removes work outright, so it bounds what a correct version could gain.

| Ablation | Gain per request, µs | Per completion |
| --- | --- | --- |
| No row counts, row buffer, feed profile or request metrics | 8 | 27 |
| No HTTP layer: no route, token, limit, queue, timeout or receipt | 46 | 70 |
| With that, the encoder's two kernels called directly | 94 | 64 |
| No access to the id table's values, as if they shared a cache line with the keys | | 7 |

The wrong guess was the first row: that deferring all that an acknowledgement does not need to once per
cycle would save most of the completion. It would save under 27 µs, and every reader would need a flush.

A reused buffer for codes, a formatted receipt and fewer builtin calls (`experiments/request-path/small-trims.patch`)
gained 8 and 13 µs in one run, and 10 and 5 in another. Eight more such edits added nothing.

With the HTTP layer and the encoder's Python removed, 371 of 465 and 430 of 494 µs remain. They are the
kernel's send with the producer's wake-up (about 105), the scan and packing (90), the hand-over to the log's
thread and back (100 and 55), the id table (40), the local model, and the checks of sequence, ids and watermark.

The event loop already makes one `epoll_pwait` per wake-up and no other call of its own, as `strace` shows. Its
260 µs are three wake-ups per round: the timer, the request and the completion.

## Saturated ingest

Thousands of rows per CPU second, in 300-row JSON batches on one core, in alternating runs of 2 or 3 s:

| Producers | Before | After |
| --- | --- | --- |
| 4 | 259, 242, 274, 278, 226 | 344, 272, 306, 248, 270 |
| 12 | 280, 292 | 325, 340 |

The encoder is now 7% of this, the kernel 36% and the interpreter 28%. By stage, the log's thread with id
lookups and segments takes 45%, the completion 28% and the request 17%. Batches of 10,000 rows are no cheaper per row:
there the local model's refits took a third, and checkpoints a seventh.

## Scores

A score's head is cached too, and its body is too short for blocks. Rounds hold the event loop for about 1% of
the time, so the p99 probably follows the longest rounds rather than the request's own cost. It was not measured apart.
