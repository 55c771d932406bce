# Auditing the privacy claim

The proof, the code against the proof, and every path from a row to an output were read by a model
that had written none of them. docs/proof/privacy-audit.md has the audits and their current figures.

## The proof

All five steps hold. Step 4 used the accountant's `mu^2` as a constant, but neighbors influence how
many draws there are and, through the clock, their couplings. The martingale argument needs a bound
that is fixed in advance, so it now uses `1/z^2` or the cap. No number changes.

The mechanism matched the proof. Every hole was in the code around it, where the proof says "given
the transcript, only that row differs".

## Findings

| | Finding | Evidence | Fix |
| --- | --- | --- | --- |
| 1 | Admission took at most 1,024 rows per round, plus twice each new batch. One added row pushed another over each such boundary, into a later round or draw. At the queue's limit, one row decided whether a whole batch was dropped. | One added row moved 1 to 19 others, on four of five loads, the standard one included. | Admission counts rounds, not rows. A full queue refuses input. |
| 2 | A frame carried the wall time at which its round began to run. Arrival minus that time is the round's CPU time, with no jitter. | AUC 0.58 and 0.59 for one frame, 0.98 and 0.93 for 25 (300 and 50,000 rows per batch; 300 frames per condition). | The frame carries the round's nominal start. |
| 3 | A log of 8 MiB triggered a checkpoint, with that moment's snapshot and peer evidence. After a crash the learner echoes that evidence and may release that snapshot. Their age dates the trigger, an exact function of the row count. | With the residuals disconnected, a busy learner's frames differed from an idle one's after a crash. | Those two are captured only on the fixed schedule. |
| 4 | Outputs were rounded to 1/64, whatever the noise. At the default horizon a deviation is in the thousands, so a cell is about 5e-6 deviations. Past about 7 deviations, the radii of 53-bit Box-Muller are further apart than that. | An estimate, not an attack: 3e-12 per value, times some 1e6 values that a row shifts by a cell or more, is far above delta. | A grid of 1/16 deviation. The same estimate gives about 1e-12. It adds 0.03% to the variance. |
| 5 | The generator kept one key per process, so a resumed memory image repeated its noise on other data. | Read. | A new key for each draw. |
| 6 | A neighbor's clock vote is read up to a round late, but the tolerance was 2 s at any round interval. With long rounds, correct clocks would outvote each other. | Read, while fixing 2. | The tolerance is at least three rounds. |
| 7 | The Box-Muller loop was compiled to scalar calls, because it read its input through a union. Not a leak. | No vector `log` or `cos` among the module's symbols. | `memcpy`, and two 32-bit conversions. A draw of 60,000 values: 1.11 to 1.14 ms before, 0.20 to 0.27 ms after (5th percentile, three alternating runs, with 4 and 5 included). |

Findings 1 and 3 are one kind: a limit on rows or bytes that changes what a neighbor can see. Each
limit had a good reason, and the one in finding 1 was there to protect privacy.
`tests/audit/test_neighboring_inputs.py` tests the kind. Both were found by reading: the
statistical audit and the simulator's checkers passed with them in place.

### Options for finding 1

| Option | Verdict |
| --- | --- |
| Add rows to a staging residual on arrival, and merge it when the epoch is durable | Constant time and memory, but gradients would be about six rounds old, inside the feedback loop. Not built. |
| Admit a whole epoch at once | Ten rounds of saturated ingest at once could delay the next send. |
| A fixed delay of 12 rounds | Simplest, but doubles the mean delay. Not built. |
| Three arrival rounds after each send | Chosen. Gain share 0.8870, against 0.8875 with a whole epoch admitted before the draw (32 members, seed 5, one run each). |

## What stays open

- Producers that cut batches by row count had the flaw of finding 1 outside the learner; see
  [batch-boundaries.md](batch-boundaries.md).
- Timing is masked, not private; see [send-timing.md](send-timing.md).
- The floating-point argument is an estimate. A discrete Gaussian sampler would make it a proof.

## Building the audits

- **The attack's power.** The first regression had 160 predictors for 4,096 training canaries, and
  measured `mu` 0.49 against 0.672. Summing the two fields and using 20 segments gave 0.61.
- **Background rows.** The step is zero on a parameter with no noised count, so a lone legitimate
  row gave `mu` 0.1 at most.
  With 3, 6, 8, 12 and 20 known rows per parameter it gave 0.31, 0.43, 0.42, 0.41 and
  0.19. Without them the audit passed a learner with a tenth of the noise.
- **A retuned rule weakened the audit.** With a base coupling a third as large, 400 releases gave
  0.41, and missed a learner with 80% of the noise. 1,000 gave 0.56, and 2,000 gave 0.61. The short
  test therefore requires a lower bound above zero too, and its control has a quarter of the noise.
  The early boost then moved the full audit from 0.610-0.644 to 0.584-0.595.
- **One run measured zero** on a machine at load 1,100, probably because the link timed out and the
  isolated learner discarded its rows. A run whose link broke is now repeated.
- **Independence.** Canaries share the bias and the quantizer's blocks. Over 32 runs the share of
  right guesses had a deviation of 0.0056, against 0.0044 for independent guesses. The alarm level
  was 6.8 such deviations above the mean. The stated confidence is therefore approximate.
- **The short traffic test is weak.** With 80 frames per condition its margin is 0.3, and it missed
  a control that delays by 50 ms. It guards against gross leaks; only the long run measures 0.55.

## Paths read

| From a row to | Path | Result |
| --- | --- | --- |
| A release | `api`, `encoder`, `ingest`, `producers`, `admission`, `mechanism`, `step`, `quantization`, `peers`, `wire`, `frame_stream` | Findings 1, 4 and 5. A row has norm 1 at any consensus state, NaN included, under `-ffast-math`. Couplings are clamped before use. Every payload byte is written, so no old memory is sent. |
| A frame's header | `link`, `clock`, `evidence`, `reachability`, `spend` | Finding 2. The epoch follows the disk's latency, which is timing. |
| A snapshot | `shared_model`, `snapshot`, the checkpoint, `scorer` | Finding 3. The local model gets the snapshot read-only, and nothing reads it but scoring, the losses and the checkpoint. |
| The log | Every `write_event` and `write_exception` | No row value or producer id. An exception in a request is logged without its message. |
| Status and metrics | `status`, `metrics` | Exact counts and mean losses, behind the monitor token, as documented. No label comes from a request. |
| The ledger | `accountant`, `gaussian`, `spend`, `records` | The charge is at the largest coupling, and is checked against the durable record twice. |

The reading was repeated over later changes: packed indexes in the batch log, the accountant's
cached projection, the retuned step and its clamp, the early boost, the charge after a wipe, the
start marker and `batch_log_lane`. It found nothing new.
The first reading had passed over a wipe that charged nothing; another check caught it.

## Assumptions checked

| Assumption | Source | Result |
| --- | --- | --- |
| Switching the TLS context on SNI applies the new settings | OpenSSL pull request 31278 and issue 13208 | It does not apply the verify mode, options or protocol versions. The code sets them on the first context too, and pins the certificate again afterwards. |
| `SSLObject.write` takes a whole frame | CPython's `_ssl.c` sets no partial-write mode | Holds. The epsilon audit's frames span two records. |
| `update_into` fills a buffer of exactly the input's size | cryptography's source | It needs the block size minus one more, which is zero for CTR, and raises otherwise. |
| `fdatasync` covers a file's growth, and a rename needs a directory sync | fsync(2) | Both hold in `log_file` and `config/files`. |
| The monotonic clock stops in a suspend, and NTP slews it | Quotations of clock_gettime(2) | Either only moves the schedule, which the neighbors correct. No spend or noise derives from a clock. |
| `-ffast-math` does not change the process's floating-point mode | Subnormals survive importing the daemon | Holds. |
| Vector `log` and `cos` are accurate in the tails | Compared with NumPy down to a uniform of 2^-53 | Holds; now a test. |

## After the rewrite for speed

Much of the learner was rewritten after release 0.1.0. A model that had written none of it read
the changed product code, each path in the table above, and all of the product's C. It found no new
leak, two regressions, and one gap that the first reading had missed.

| | Finding | Evidence | Outcome |
| --- | --- | --- | --- |
| 8 | A dialer offered only P-256. TLS 1.3 requires that a peer implements it, but a host's policy may disable it, and two such hosts never linked. The setting also overrode the operator's policy. | The handshake failed against a listener restricted to P-384 or P-521. | Reverted, with a test for each group. The faster handshake of [tail-latency.md](tail-latency.md) is lost where the host prefers P-384. |
| 9 | A batch that finished encoding while the event loop shut down signalled a closed eventfd. Its producer would get a 500, which it does not retry. | `OSError` from a write started after `stop_thread`. | A stopped lane starts no write. Tested on both lanes. |
| 10 | One CSV row can decide the decimal mark, and so change the encoding of the others. Release 0.1.0 does the same. | A row with `2,50` moved five rows with `1.234` to another amount bucket. | First only stated in the docs. Now [two rows must agree](feature-encoding.md#no-row-decides-how-another-is-read). The row width had the same defect, and two [stray quotation marks](feature-encoding.md#rows-that-were-lost-without-an-error) removed the rows between them. |
| 11 | Training in steps moves a batch's entry into its admission group from when it is durable to when it is acknowledged. | Read. | The threat model now says so. |

A wrong guess: that vectorizing `add_rows` made a row's float32 logit depend on its position, so that
one added row would perturb all later ones. The vectors do differ by position, but by at most 4e-16,
like any float64 sum. A test now bounds it.

| Change | Why it holds |
| --- | --- |
| AES-GCM noise | Each key is used once. The tag is masked with counter block 1, and the key stream starts at block 2. Chunks share no normals. |
| `-ffast-math` | The count is computed from the row's own rounded probability, so the norm is 1 within 1e-15 whatever the error of `exp`. Logits and couplings are clamped as integers. The noise is added in float64, before the rounding. |
| The accountant's cache | Its key is the couplings and the draw count, and each charge clears it. |
| Huge-page arenas | The mapping is private, so a forked process has its own residuals. |
| The limiter's shares | They come from `StepRule`'s noised counts and the release only. |
| Cached evidence | It is sealed again for each durable record and each reload. |
| The witness | It is written after its record is durable and before that epoch's rows are admitted. A new epoch always raises the reserved round, which is what is compared. |
| Training in steps | A write stays in flight until its last step, so no checkpoint holds part of a batch. The fence is read after the last step. |
| Secret batch sizes | After a change of token a resend has other boundaries. The awaited batch then never arrives, and the producer stays fenced. |
| Send jitter | It reads the lateness and moves deadlines, and no byte of a frame. |
| Native links and sends | Each frame byte is written. Lengths are checked before use. A short or failed `send` leaves a remainder, which precedes later frames. |
| Preallocation | The zeros are synced with the checkpoint, before the rename. |
| Routing | A token is compared in constant time before any body is buffered. Unknown and repeated query names are refused, escaped or not. |

| Assumption | Source | Result |
| --- | --- | --- |
| `timerfd_settime` clears the expiration count, so the timer needs no read | `timerfd_setup` in Linux | Holds. |
| `set_ecdh_curve` only states a preference | Handshakes on OpenSSL 3.0 | False: it replaces the list. Finding 8. |
| The event loop may make a watched descriptor non-blocking | uvloop passes it to `uv_poll_init` | Harmless: the eventfd on which a thread blocks is never watched. |

### Memory safety

The native modules were built with `-O1 -fno-wrapv -fsanitize=address,undefined,float-cast-overflow`,
and run with `PYTHONMALLOC=malloc`. Each arena array got an allocation of its own, because a read
past one array into the next, which may be the residuals, is otherwise invisible. A deliberate
read past such an array was reported. The AVX2 and AVX-512 clones were not instrumented.

The sanitizers reported nothing in the project's code, at commit d8fdfef:

- All tests of `protocol`, `features`, `privacy`, `local_model` and `storage` passed, and those of
  packing, quantization, the step and the snapshot. The rest of `core` and the mixing tests were
  stopped early for lack of CPU time, with no failure.
- Of the 157 `node` tests, 152 passed. Two need a browser, which does not start under the sanitizer.
  Three with time limits failed on a shared core, with no report, and passed in the ordinary build.
- A one-off fuzzer gave 45,093 bodies, most of them mutated, to the native encoders. The 3,015 that they
  accepted matched the general encoder. It also ran 30,000 damaged frames, 12,000 rounds of mixing
  with random and extreme payloads, and 5,000 damaged packed batches.

The later changes were read but not run under the sanitizers: new names, and the clock vote that uses
a neighbor's schedule round. That vote reads received values and clocks only.

## The sending thread and prefetching

A model that had written none of it read the product's changes from 4997eb4 to 6505faa. It found no
leak, and one gap in the tests: most tests of real learners end before the
first recording of a prefetched callback. One now records every call.

The reading missed that a cap lowered during a slow start or a pause took longer than the documented
2 s to apply; the promise check found that. Its fix, 2d36275, was read too. It polls again at once
after an error, which cannot loop, because the watcher raises each error once.

| Change | Why it holds |
| --- | --- |
| The snapshot subtracts the own increment | The increment is computed from noised values only. |
| Larger couplings | The proof holds for any schedule, and the clamp and the charge are unchanged. |
| Normals in blocks | The blocks cover each pair once, and all are converted before the first use. |
| Batches as bytes | `add_rows` checks lengths, indexes and labels in either form. Admission still counts rounds. |
| Per-link send times | The offsets come from `getrandom`. The thread gets finished ciphertext, and the latency feedback moves times only. |
| Order of TLS records | A round starts after the previous sends and their remainders were handed over. A link that waits for its socket gets no scheduled message, so it never has two writers. |
| Reused descriptors | `Link.close` cancels the message under the mutex that a send holds, and then closes. |
| Fork | The thread and its descriptors are created in the child. |
| Prefetching | Only addresses outlive a recording, and they are only prefetched. |
| Start throttle, delayed dials | They read the scheduler's statistics and the link count. A dial checks the roster after its delay. |

The request count decides when a request or a write is recorded, and a recording can delay a send.
That is timing, outside the proof. The intervals grow twentyfold, so each callback is recorded at
most four times in its first ten million calls.

| Assumption | Source | Result |
| --- | --- | --- |
| Python 3.11 keeps an instance's values four words before it | `_PyObject_ValuesPointer` in `pycore_object.h` | Holds. Later versions do not compile that read. |
| A profile function changes no result | CPython issue 74929 | Not in general: locals are written back, which can undo another thread's store to a closure variable. The callbacks share none, and `prefetch.py` now states the condition. |
| `sched_setattr` accepts a time slice of 0.1 ms | `__setscheduler_params` in Linux | Holds; it is the minimum. |
| The service unit permits that call | `systemd-analyze syscall-filter` | `@system-service` includes it, and a refusal is ignored. |

### Other Python versions

On conda-forge's 3.12.15, 3.13.16 and 3.14.8, the tests of prefetching, the sender, the throttle,
scheduling and the core learner passed. `meshwell bench --members 8 --rounds 500` ran twice on each
with no violation. One run on 3.14 had an acknowledgement p99 of 8.6 s, on shared cores and a shared
disk. Its cause was not found. Run again side by side, 3.14 had 335 ms and 3.11 had 341 ms.

Under the sanitizers, built as above at a651337 on 3.11, 217 tests of the changed code passed, among
them the learner that records every call. The same benchmark had no violation. Nothing was reported.
ThreadSanitizer was not run.

## Window sums

A model that had not written the window mechanism read it, and tested it under random weights, budgets
and windows with NaN and infinities. No transaction exceeded norm 1, with or without its report. In one
window the two gradients have opposite signs, so separate windows are the worst case.
`is_delta_deliverable` counts one pair of normals, although a row shifts up to three values per field.
That matters only for a delta below about 1e-33.

The first payload of a cycle shows a learner's own weighted sums, so the audit reads them directly.
Its power depended on details of the rule, each of which hid a build with 80% of the noise or a whole
channel:

| Problem | Estimated `mu` | Change |
| --- | --- | --- |
| Reports sent over 46 cycles: the last canaries' windows got no weight | 0.55 at 80% of the noise | Send them in one burst, after a few batches that settle the intercept |
| Known frauds on only some canaries acted as noise | 0.70 at 80% | The same number for all |
| Outliers dominated the regression | 0.04 for legitimate rows | Clip and scale each cycle's values |
| Each batch had an offset of its own | 0.06 to 0.27 for legitimate rows | Center consecutive canaries |

The tests therefore require a minimum estimate, so that a change of the rule cannot blind the audit
unnoticed.

At commit `aaf2907`, against a recorded `mu` of 0.672, two more broken learners were reported. With 80% of the
noise, transactions and reports gave 0.745 (epsilon at least 4.21). With no noise on groups, 49,152 guesses gave
0.851 (4.78). In release 0.3.0's traffic audit, the best of 70 single features had an AUC of 0.516 idle and 0.521 saturated.
