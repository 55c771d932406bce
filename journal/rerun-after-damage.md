# A rerun of a labelled file does not restore lost transactions

**Open.** It is a regression of [the fix for reverted labels](rerun-reverted-labels.md): a block's cursor outlives the stored transactions that damage
has lost, so `ingest` skips them. `--producer-id resend-NAME` sends them.

These options were weighed by reading the code, and none was built:

| Option | Obstacle |
| --- | --- |
| Drop the cursors after a loss | The next rerun silently reverts every corrected label, which is the worse bug. |
| Always resend the skipped rows without labels | They would count as a feed of transactions. Under `has_late_reports = false`, they would then be stored for the whole horizon. |
| Do so only after a loss | The most promising. The store must first record a loss durably: a rewrite drops the lost blocks, and `damaged_file_count` ends with the process. |
| Look up each skipped id | The check of reports samples 128 ids, and reads only the id memory. |

**Test.** `test_rerun_sends_the_transactions_that_reports_may_wait_for`, an expected failure. It damages nothing, so a fix of the third kind needs another test.
