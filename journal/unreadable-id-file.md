# An unreadable id file was never replaced

**Found by** an independent tester who read the [fix of read errors](read-errors.md). A test confirmed it.

**Symptom.** Parity stood in for a file that always gave EIO, but the segment stayed without redundancy until it
expired. After the loss of a second file, batches with its ids were refused.

**Cause.** Only a failed checksum or a missing file made a segment due for a rewrite.

**Fix.** So does a failed read for which the other files stood in. An outage of all files causes no rewrite, and a
rewrite that cannot read a stripe is abandoned, so nothing intact is lost.

**Cost.** One transient error on one file rewrites its segment, which has at most a day's ids.

**Test.** `test_unreadable_id_file_is_replaced_before_a_second_file_is_lost`.
