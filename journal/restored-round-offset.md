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
if the start marker is lost too, and that lead exceeds the downtime. A restore cannot tell that history from
one without the restarts. Adding the largest possible lead would serve both, but every newer backup lacks such
an offset, so restoring one of those later would repeat far more rounds. Make the backup after the last start
of 0.2.0, and another after the upgrade.

**Test.** `tests/operations/test_restored_rounds.py`.
