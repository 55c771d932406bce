# Independent check of the privacy proof

**Problem.** Stored windows, the clean-stop record, disagreeing clocks and the new id store changed
every step of [the proof](../docs/proof/privacy.md). A reader who had written none of that code read it
against the text, and reproduced each finding on five in-process learners. The tests are in
`tests/core/test_proof_steps.py`; each failed before its fix.

| Finding | Observed | Fix, and options rejected |
| --- | --- | --- |
| A paused process kept a window whose hold passed during the pause. A standby that started from its checkpoint could have output the same sum (step 4). | Pauses of 1 hour and 1 day kept such windows. | Discard exactly those. Treating a pause as a restart would also lose every unstored sum after a stall of 3.4 s. |
| After a wipe or restore, a slow own clock moved the fence before the start, once the clocks' difference had elapsed. | At -5 s and -30 s, the report of a lost labelled row was scheduled. | Fix the fence at the start by the later clock, which the watermarks already use. |
| The start marker stored the round offset, but nothing compared it. | With an older data directory, the round fell from 432,162 to 162. | A newer marker with a higher offset shows a loss. |
| After `unfence`, a report without a transaction time was judged by its own time. | It was scheduled 9 and 62 days after its labelled row, whose id had expired (step 2). | An unknown time counts as the fence's. |
| Each batch extended the period of short retention to its arrival time. On a fast clock, one row thus decided whether other ids' reports were fenced (step 3). | Neighboring streams had different receipts, after `has_late_reports` became true. | The period ends by the ledger's time, and a row that arrives far ahead of that gets the long retention. Extending it in every round would not survive a crash. |

## Stated instead of fixed

These come from reading, and have no test.

- Blocks hold a fixed number of entries, so what a damaged one loses depends on other rows. Only a
  rule that stops all sharing until every id has expired would be independent of them.
- The spread moves a report's due time, so an upgrade from 0.3.0 acts as a changed delay. That
  matters only together with an unknown rollback.
- An image that takes back both the ledger and the marker takes back the recorded spend.

## Suspected, and found sound by reading

- The clean-stop record: the next process admits nothing beyond it until its own record is durable.
- Holds with an intact disk and two wrong clocks: no window closes beyond the ledger's reserved time.
- Checkpoints that the log's size triggers: they repeat the windows and holds of the last timed one.
- Summing while isolated: the stored median and the own clock still bound the time.
- A delay that changes the spread: with an intact disk, the id's claim stops the second copy.
- One wrong clock under default settings: it enters no watermark, hold or stored time, which all
  follow the earlier clock, so sharing resumes once it is repaired. Clocks that are ahead together
  still stop sharing for as long as they were ahead.
