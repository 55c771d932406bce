# A backup of 0.2.0 repeated rounds

Found by an independent tester of upgrades.

**Symptom.** A member restarted 15 times under 0.2.0, made a backup, upgraded, lost its machine and restored
that backup. It released and served round numbers that it had already used, with right clocks.

**Cause.** Each restart of 0.2.0 skipped the reserved rounds, so its numbers led the schedule. The upgrade kept
that lead as `round_offset`, which a version 1 record lacks. After the restore, the lead was measured again
against a later schedule, and came out smaller.

**Fix.** `add_round_offset` derives the lead from the record alone: its reserved round minus the schedule at its
own time. A restore uses it for every version 1 record. A start uses it too, because a machine image from
before the upgrade had the same fault.

**What remains.** Restarts of 0.2.0 after the backup add a lead of which no restored file knows. Rounds repeat
if the ledger is lost too, and that lead exceeds the downtime. Two runs give the restore the same files and clock:

- In A, 0.2.0 restarted many times after the backup. The restore needs an offset of at least their lead, which
  only the backup's age bounds.
- In B, it never restarted. The new machine is later lost too, and the member continues from a backup that it
  made after the upgrade, or from none. That start has no added offset, so any that exceeds its downtime makes
  the rounds fall. With the offset that A needs, they would stay behind for longer than the backup's age.

No offset serves both. Waiting out the largest lead, or refusing the backup, would serve both, but members must be
able to restore it. Make the backup after the last start of 0.2.0, and another after the upgrade.

**Test.** `tests/operations/test_restored_rounds.py`.
