# Other rows acknowledged as a retry

**Found by** an independent tester of the core.

**Symptom.** Rows without ids, a day later than those of a used sequence but with the same buckets, got
status 200 with `is_duplicate`, and were not stored.

**Cause.** The batch digest covered the indexes, labels and ids. It omitted both time columns and
`local_only`.

**Fix.** It covers everything in a request that affects a model. The cursor stays out, because the manual
asks a retry only for the same rows. Stored digests of earlier versions are still compared in their own way.

**Cost.** Record version 4.

**Test.** `tests/core/test_retries.py` changes each part of a request, while the first is pending and
after it is written.
