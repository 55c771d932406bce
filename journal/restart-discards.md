# Sums and rows that a quick restart lost

An independent tester found that a clean restart within 8 s discarded the sums of up to 51,000 rows, and that a crash after a clean restart skipped 4.4 s of waiting rows.

| Cause | Fix |
| --- | --- |
| A join discarded each window in which the model's change exceeded the noise. | The windows are kept. |
| A stop gave no hold to a window that was due within 3.4 s. | Every window gets a hold of at least 2 s. |
| A stop during the warm-up logged the present as the position of the holds, so the next start discarded those that had expired since the first stop. | It logs the position at which it began. |
| The first record after a clean stop restated the reservation that the stop had returned. | Records carry `lowered_watermarks_s` until they reserve beyond it. |

Lowering `watermarks_s` itself would need no new field. But the audit and the start marker both rely on its never decreasing.

## Why outdated windows are kept

The discard dates from when a learner summed rows while it was behind. Rows wait now, so a window has only rows that were summed at a model that the learner's side agreed on.
If the others still have that window open, their rows are just as old. If they have closed it, the member's share of the next update repeats the last one, once.

Adding the curvature sum times the change to the exact gradient sum was rejected on paper. It can turn a transaction's gradient negative, and lemma 1 needs it to oppose the report's.
A correction after the noise needs each window's share of old rows, in the checkpoint too. It was not built, because keeping the windows showed no cost:
500 rounds after `crash-majority` (eight simulated members, seeds 611 and 612), the gain share was 0.69 and 0.79 with the discard, and 0.73 and 0.77 without.
[Partitions](deferred-watermarks.md#cost) gave the same picture.

**Tests.** `test_twenty_quick_restarts_lose_nothing` and `test_crash_after_a_clean_stop_does_not_skip_the_returned_reservation` in `tests/core/test_stalls.py`.

## Discards without a fault

The tester also saw up to 99,000 rows discarded without a recent fault, once at three members together. That was not reproduced: five simulated workloads discarded 8 rows in all, and four real learners none in 7 minutes.
By reading, two rules can do it, both on purpose: a member whose labels are implausible, and a [refuted intercept](refuted-base-rate.md), which all members see together. They are unchanged, and the manual now names them.

## Windows that closed under overload

An expected failure showed that windows closed while an overloaded learner refused all sums, so their rows reached no model and no counter. Only the intercepts' windows close now, as without a quorum.
Test: `test_no_window_closes_while_its_sums_would_be_refused`.
