# A catch-up outran the reads of waiting rows

**Found by** an independent tester of the core.

**Symptom.** With reads of 1.5 s, or 3 s of read errors, a quick clean restart skipped about 37,000 of 150,000 rows that waited in a segment.
The same disk skipped none without the restart.

**Cause.** Rows were read 9.2 s ahead of the watermark. Lagging watermarks advance at ten times real time, which left a read under 1 s.
The catch-up after a long isolation had the same margin.

**Fix.** Reads also cover the lag, up to what the catch-up can pass in those 9.2 s. The intervals are unchanged, and so is the proof.
Both runs of the tester's script now skip no row.

**Cost.** While the watermarks lag, up to 92 s more of rows are in memory.

**Test.** `test_slow_reads_skip_no_row_during_a_catch_up`.
