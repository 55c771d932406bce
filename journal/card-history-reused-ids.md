# Reused ids gave the trees wrong labels

**Found by** reading the card history for a mistake that a tester had found in the local model's sample. With ids that restart every three weeks, a fit had 169 of 561 frauds,
and the term's average precision fell from 0.32 to 0.12.

**Cause.** `select_copies` and `LabelTable` matched by id alone. One of the transactions with an id trained, with the label of the last.

**Fix.** `number_transactions` separates rows and statements whose times are over 7 days apart, which is the shortest time for which an id is remembered. A label counts only for a row within 7 days of it.

**Test.** `test_ids_that_return_after_three_weeks_change_no_label`.

**Cost.** With `has_late_reports = false`, a corrected label no longer reaches the trees if its `event_time` is over 7 days from that of its row. Two transactions of one card with one id still count as one.
