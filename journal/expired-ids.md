# Rows that return after their ids have expired

**Found by** independent testers of the core, of upgrades and of the scores. **Test:** `tests/core/test_expired_ids.py`.

## An untimed transaction counted twice

**Symptom.** 100,000 stored transactions without `event_time` were resent on day 9, and `transaction_count` doubled.

**Cause.** Ids last 7 days. The store is searched for an unknown id only if the row's time is older than that.

| Option | Verdict |
| --- | --- |
| Search the store for every untimed row | By calculation: 0.13 ms per id and segment, and 226 segments at 1,500 rows/s, limit a live untimed feed to 33 rows/s. |
| Remember an untimed row's id for as long as the row is stored (chosen) | An untimed feed needs 16.4 bytes of disk and 1.4 of memory per row for 120 days instead of 7. |

An untimed row of a `resend-` producer is searched, since its producer says that it is a copy. Untimed rows that 0.6.0 stored need that prefix.

## A reused id distorted the scores

**Symptom.** Ids restarted after three weeks, and a segment with 5% fraud scored 0.279.

**Cause.** The sample merged the new transaction into the old one with its key. Only the new reports brought their features, so those features had frauds and few controls.

**Fix.** Two rows with one key stay apart if the later is no known copy and its transaction is over 7 days later. Recognizing the id instead would need a search of the store for every live row.

## The prescribed resend counted old reports twice

**Symptom.** After an upgrade, `fraud_report_count` doubled for reports that were over 60 days old.

**Cause.** The prefix `resend-` covered only transactions and labelled rows.

**Fix.** It covers reports and retractions, with their own retention. A report that waits for its transaction keeps the declaration.
Another tester doubled the count with a cumulative dispute file on day 65, without an upgrade. So a report's id is now remembered for the whole horizon.
If two files of such an id segment are damaged, its range of ids is fenced for that longer time too.

## With `has_late_reports = false`, an upgrade stopped all reports

**Symptom.** 0.5.0 counted 200 reports of labelled rows that were under a day old. 0.6.0 left all unmatched.

**Cause.** In 0.5.0 the key only shortened the retention of ids to 7 days. In 0.6.0 it also kept labelled rows out of the store.

**Fix.** A data directory that began before the store keeps those rows for 7 days. They are stored with an earlier day of arrival, so the store needs no second horizon.
Doing that for every member was rejected: those who chose the key under 0.6.0 chose it to store nothing.

**Cost.** 69 bytes per row for 7 days: 83 MB at 2 rows/s, and 63 GB at 1,500. `doctor` does not predict it.

## A declared resend of rows without ids was counted again

**Found by** the last release's own review. The copies replaced the sampled rows without ids, but each stood for rows that the exact counts lack, although those counts had the originals.
A copy within the period of the replaced rows now counts as already counted. The test is in `tests/core/test_resent_transactions.py`.
