# An accepted roster is refused after a wipe (open)

**Found by** an independent tester of the checks on copied rosters, which caused it.

**Symptom.** Two rosters that complete another member's key rotation were copied into place. After a loss of the data
directory, `run` refuses the newest, because its key change is not signed by the key of the last applied roster.

**Cause.** The learner records an accepted roster only in its data directory. No fix has been tried.

**Test.** `tests/config/test_roster_after_wipe.py`, an expected failure.
