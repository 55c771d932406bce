# A report enters only after its transaction

**Found by** independent testers (the fence after a quick restart, the retraction after a short horizon, `local_only` transactions before an upgrade), and by the expected failures of the last release.

## Symptoms

| Case | Effect |
| --- | --- |
| Transactions arrived before the first neighbor of a quick restart | All 3,000 were shared, and 100 of 100 reports fenced. |
| A transaction was skipped | Its report was shared, so the snapshot got frauds without their legitimate rows. |
| A lost labelled row returned as a transaction, under a slow clock or on a second restored disk | It was shared again as a report. |
| The same, or a `local_only` transaction, with a time before the upgrade that added the store | Its report needed no timely transaction at all. |

**Cause.** The join decided on a transaction's arrival whether its report may be shared. At that time it could only guess whether the transaction would enter.

## Fix

The scheduler records the instants that the watermark of the transactions did not pass (`privacy/skipped_ranges.py`). A report is fenced if its transaction's instant is among them.
If that is still undecided, `privacy/pending_reports.py` withdraws the report when the watermark gets there. The guess from the process's start time is deleted.

| Where the ranges are durable | Verdict |
| --- | --- |
| Only the checkpoint | A crash between a skip and the next checkpoint would make the skip look passed. |
| The batch log | Whether a record is written depends on other rows, which the proof forbids. |
| The checkpoint, and the last range's end in the ledger | Built first. Safe, but a pause and then a crash fenced 54 of 96 shared transactions' reports in the new test. |
| The checkpoint, and the ranges of the last 10 minutes in the ledger (chosen) | Exact in that test. A record usually grows by 10 bytes. |

A transaction from before the store admits its report only if the id memory has its claim, so for 7 days. After that, nothing tells a shared transaction from a `local_only` one, or from a lost labelled row.
Fencing all of them was rejected: an alliance that upgrades together would share transactions without any reports for a label delay.

An unmatched retraction now withdraws a waiting report too. With a short `dispute_horizon_days`, the transaction had expired, and the retraction never reached the scheduler.

## A report with two first instants

A changed share delay, or an upgrade, moves a report's instant. After a lost disk, it could then be shared again. The rule knew only the spread of 0.5.0.
No release gives a report an instant before its `reported_at`, so it is now late unless that time is in the own range. That rule replaces the short spread.

What remains is two restored disks that both have the waiting report, with different spreads. To the second disk, the run in which the other shared the report during the downtime
equals a plain crash. The only safe answer drops every report whose spread spans a downtime: with a week's spread, half a week of reports for each crash.

**Tests.** `tests/core/test_skipped_transactions.py` and `test_report_spread.py`, and six former expected failures in `test_changed_kinds.py` and `test_open_sharing_bugs.py`.

## Cost and limits

- After an upgrade from 0.5.0 or earlier, reports of transactions that are resent over 7 days after their arrival are not shared.
- After a crash, a report that was due before it is late even if its spread would have reached past it.
- A crash counts the last 3 s before it as skipped, as the status does. An unfenced transaction's random instant is not stored, so its report is shared even if it was skipped.

## Not fixed: reports after a declared restore

An independent tester showed that `meshwell restore` fences every later report of an earlier transaction, although the waiting transactions are shared. A neighbor's snapshot fell to 0.8 of the rate for one label delay.
The skipped ranges would show that those transactions entered, but not that their reports did not. Take two runs with one backup. In one, the lost process got a report of the id and shared it; in the other, it got none.
After the restore, a report with a later `reported_at` arrives, as from a restamped dispute file or a second stage of the dispute. Disk, clocks and summaries are equal in both runs, and sharing it is a leak in the first.

An independent reader showed that this is no impossibility. The leaking run needs a report that returns with a later `reported_at`, which the proof's assumption 4 excludes, and which an
undeclared loss shares anyway. Under the assumptions, the skipped ranges suffice for the transactions that entered before the backup. So the fence is a choice for privacy, and the bug is open.
