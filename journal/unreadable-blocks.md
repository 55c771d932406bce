# One unreadable block skipped its whole segment

**Found by** an independent tester of the [fix of read errors](read-errors.md), which caused it.

**Symptom.** With one sector that always gave EIO, 130,000 waiting rows with equal times were skipped, in place of 512.
One added row could so decide whether thousands of others were shared, against step 3 of the proof.

**Cause.** The buffer stopped at a failed block in order to retry it, and dropped the blocks behind it.

**Fix.** It loads those once, and remembers them until the failed block is read or overdue.

**Test.** `tests/core/test_unreadable_blocks.py`.
