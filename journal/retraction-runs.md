# A million retractions blocked each checkpoint for a second

**Found by** an independent tester of large sizes.

**Cause.** Two dictionaries had an entry per retracted id for up to 61 days. Each checkpoint rebuilt and copied both on the event loop, and then encoded them under the GIL.

**Fix.** `privacy/id_table.py` keeps sorted, immutable runs of 16,384 entries in the order of arrival. A checkpoint refers to them, and an insertion or expiry rewrites only the runs at either end.
A withdrawal now applies by the report's own instant, so the time at which its entry is removed decides nothing. Shards by hash were rejected by reasoning: every step of a large batch would rewrite all of them.

**Test.** `tests/privacy/test_id_table.py`.

**Result.** One run of the tester's script with a million retractions: the slowest score took 0.09 s instead of 0.98 to 1.16, no round was skipped instead of 7, and the process had 147 MB instead of 361.
Each checkpoint still writes 33 bytes per retraction, on the writing thread.
