# The old checkpoint of a killed member of 0.2.0 passed for a current one

Found by an independent tester of upgrades. Four members trained under 0.2.0, and three upgraded 2 s apart, two of them after a kill.
A killed member's gain share fell from 0.62 to as little as -0.01, and in one run all four settled at 0.52. Release 0.4.0 has the fault
too: in two runs of the tester's script without a feed, the lowest shares were 0.05 and 0.41.

**Cause.** Release 0.2.0 stored its snapshot only in a checkpoint, every 600 rounds and at a clean stop. The upgrade
[dated that snapshot](upgraded-information.md) by the ledger's last release, so it looked as new as a neighbor's current one, and was merged with it.

**Fix.** The checkpoint has the round in which its snapshot last mixed, which now dates it. A restored backup gets that date too. No format changes.
In two runs of the same script, no member's share then fell.

**Until a neighbor has replaced it,** a killed member used to serve that old snapshot. A clean stop wrote the checkpoint and a ledger record together, so
dates over 5 s apart show a kill. The API then refuses the snapshot until it changes. The local model, which replays the log, scores meanwhile.

**Limit.** States that are under about 30 s apart
have no clear lead in so young an alliance, and are merged.

**Test.** `test_old_checkpoints_of_killed_members_of_0_2_0_yield_to_a_newer_one`, in five orders of upgrade. All five fail without the fix.
