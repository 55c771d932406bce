# An idle learner served a stale fit

**Found by** `test_large_batch_is_refitted_at_once`, and by an independent tester, whose identical labelled files gave levels of 0.80 to 1.33.

**Causes, and their fixes.**

| Cause | Fix |
| --- | --- |
| A large batch is applied in steps, and the schedule saw only the steps. So a file looked like a live feed. | `LocalModel.finish_batch` shows it the whole batch. |
| A pause caused a refit only with credit, which the file's own pauses had used. | A pause of 25 rounds needs none. |
| A change of the snapshot at a parameter that no probe reads never caused a refit. | Any change does, at the usual interval. |

**Cost.** A feed with a batch every 6 to 40 s is now refitted after each, at 20 to 50 ms. That is under 1% of a core. Faster feeds are unchanged.

**Tests.** The one above, and two in `tests/local_model/test_schedule.py`.

## The sample depended on the batching

The oracle's restart changed scores by up to 1% on most large histories, and once by 48%. Ranks were divided by the rank of the first row plus one, and whether that row was a counted one depended on earlier merges.
That moved every rate by 0.01% and the sample by one row, which could tip a block over the limit for a burst. Ranks are now divided by the number of counted rows.
`test_order_and_batching_do_not_change_the_scores` now demands equal scores for rows with times.

## The fall of the gain share within 1.4 s

A tester's load with bulk files whose reports lag gave falls of 0.27 to 0.45. In 10 in-process runs of that load on 0.6.0, one fell from 0.85 to 0.65, at a refit.
Several blocks lacked their reports, so all newer blocks counted as incomplete, including the newest, which were complete. The level rose to 1.85.
With the bounds from plain counts, the same state gives 1.39 and 0.80, and 15 runs had no fall of over 0.15.

## Still open: a snapshot that moves quickly

While the snapshot goes from nothing to the truth in 70 rounds, a refit changes single logits by this much. It is the highest of three seeds.

| Change that causes a refit | 10,000 rows | 30,000 | 120,000 | Refits at 30,000 |
| --- | --- | --- | --- | --- |
| The product's | 0.34 | 0.58 | 0.85 | 2 |
| A quarter of it | 0.14 | 0.34 | 0.68 | 4 |
| A sixteenth, with 2.5 times the credit | 0 | 0.25 | 0.34 | 5 |

Only a refit in each cycle removes it, at several times the CPU time of a young alliance. Neither change was kept.
