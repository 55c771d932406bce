# A lost receipt hid changed rows

**Found by** an independent tester of the importer.

**Symptom.** After a lost response, `ingest` printed "Ingested 0 rows" and exited with 0, although 100 rows
were new and 100 others had reused ids and were dropped.

**Cause.** The learner kept only a digest per batch, so a retry's receipt called every row a duplicate.

**Fix.** The producer table keeps the five counts beside each digest, and a retry gets them.

**Limit.** A replay after a crash computes the counts again. A row that has fallen due since its first
receipt then counts as late in place of scheduled. The record cannot hold the counts, because they are
known only after it is durable.

**Cost.** 10 more bytes in the checkpoint for each of a producer's last 4,096 batches; record version 4.
A program that recognized a retry by `duplicate_row_count` must read `is_duplicate`.

**Test.** `test_retry_gets_the_counts_of_the_first_receipt`. One assertion of `test_sharing.py` required
the old receipt, and now requires the first one's counts.
