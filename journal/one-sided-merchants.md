# A merchant that only one feed has

**Found by** a developer's probe of the local model, in-process.

**Symptom.** If no report has `merchant_id`, rows without one score 355 times the others. If no transaction has it, rows with one score
290 times the fraud rate.

**Cause.** Frauds are compared with transactions by their values, so a value that only frauds have looks certain.

**Fix.** A report now takes its transaction's features: [local-joined-reports.md](local-joined-reports.md).

**Test.** `test_merchant_that_only_one_feed_has_inflates_no_score` in `tests/local_model/test_risky_merchant.py`.
