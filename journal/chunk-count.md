# A valid body was refused for its number of reads

**Found by** an independent tester of the core.

**Symptom.** A body that arrived in 100-byte parts got 413, even with a `Content-Length`.

**Cause.** The limit on chunks counted socket reads.

**Fix.** The chunk decoder counts chunk headers.

**Test.** `test_body_is_accepted_in_any_number_of_reads`.
