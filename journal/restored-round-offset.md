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

**Restarts of 0.2.0 after the backup** add a lead of which no restored file knows, so rounds still repeated if the
ledger was lost too. This was first left open, because any added offset can itself be lost with a second machine. A
reviewer rejected that argument. If no record is from a later release, the restore now continues from 1,000 times the
Unix time. That is the rule of 0.2.0's own restore, so it also covers a restore under 0.2.0 after the backup, which no
bound from the backup's age would. Waiting out that lead would take millennia.

**Cost.** Such a member's rounds are near 2e12. The ledger, the start marker, later backups and the
[neighbors](ledger-summaries.md) keep the offset.

**Test.** `tests/operations/test_restored_rounds.py`.
