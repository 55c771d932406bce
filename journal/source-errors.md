# `send_records` dropped the rows before an error of its source

**Found by** an independent tester of the clients.

**Symptom.** One malformed line raised from the iterator. The program logged it and passed the iterator again. 1,900 of 5,000 rows
were never sent, and the cursor passed them.

**Cause.** The rows that had been read for the next batch were discarded with the error.

**Fix.** They are sent before the error is raised. Requiring `resume()` would have stopped programs that continue from `cursor`.
A second tester showed that rows without a cursor were then sent twice, so those do require `resume()`.

**Test.** `test_records_before_an_error_of_their_source_are_sent`.
