# An accepted roster was refused after a wipe

**Found by** an independent tester of the checks on copied rosters, which caused it.

**Symptom.** Two rosters that complete another member's key rotation were copied into place. After a loss of the data
directory, `run` refused the newest, because its key change is not signed by the key of the last applied roster. For
the same reason, it would have accepted an older roster with a withdrawn key.

**Cause.** The learner recorded an accepted roster only in its data directory.

**Fix.** It also keeps a copy beside the start marker, the other place that the service unit lets it write. `apply`
reads and updates that copy too. `apply` also no longer takes an installed file that it cannot read for an invalid one,
which could undo a revocation in that file.

**Cost.** One more file. A learner that cannot write its start marker cannot write this copy either.

**Tests.** `tests/config/test_roster_after_wipe.py`, and `test_apply_does_not_replace_an_unreadable_file`.
