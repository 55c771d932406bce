# A broken installation skipped the tests of user layouts

**Found by** a review of the tests.

**Symptom.** Any failure of `meshwell --version` under another user skipped `tests/operations/test_user_layouts.py`, also in CI.

**Fix.** A probe without project code shows whether that user can start the interpreter and read the package. Only its failure, or
a run without root, skips the tests. In CI only the first does, since a checkout may be in a private directory. Any other failure of the command fails them everywhere.

**A wrong guess.** Testing whether the user can read `sys.executable` skipped tests that work: `setpriv` still has its capabilities when it executes the program.

**Test.** `test_only_an_unreadable_installation_is_skipped`.
