# Small bodies took gigabytes

**Found by** an independent tester of the core.

**Symptom.** 64 requests of 50,000 empty rows, 10 MB in all, took 3.6 GB with 127 fields.

**Cause.** The budget counts body bytes, but a body in progress holds 8 bytes per row and column, and all 64
were in progress at once.

**Fix.** Four jobs of a scope may be between steps. Any request still gets its first step at once, so a small one
does not wait. One that needs more is dropped and starts again when a slot is free.

**Cost.** Beyond four large requests, each waits for the earlier ones and repeats its first step.

**Test.** `test_few_long_jobs_hold_memory_and_a_short_one_passes_them`.
