# A rollback ended restrictions if the lost process had used no row

**Found by** an independent tester. A member declared its label local, or a column together with longer delays. After an older image returned, it shared both again.
The test showed the same for a lower cap together with longer delays.

**Cause.** A summary counted only if its watermarks or its spend were ahead of the disk. These restrictions stop both.

**Fix.** A summary with a later agreed time than the disk also returns its local columns. With a lower cap that no edit explains, it proves the loss.
The later time alone proves none, because it is sent before it is durable.

**Cost.** If a crash interrupts a ledger write, and the operator shares a column before the next start, that column can become local again. `settings_error` then says so.

**Test.** `tests/core/test_lost_decisions.py::test_restriction_of_a_lost_process_that_used_no_row_returns`.
