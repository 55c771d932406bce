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
