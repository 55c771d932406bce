# `forget` kept failing after the damaged model history was deleted

**Found by** an independent tester, who read the code.

**Symptom.** The operator deletes `models.sqlite`, but not `models.sqlite.damaged`. Once the learner has created a new history, every
`forget` exits with status 1. The test also showed that a `models.sqlite-wal` without its database outlived a successful erasure.

**Cause.** The marker was tied to the file's name, and nothing removed it.

**Fix.** If the history is absent, the learner removes its logs, its copy and the marker before it creates one, and so does `forget`.
The first fix removed all files `models.sqlite*`. An independent tester lost a history that had been renamed to `models.sqlite.bak`, so the suffixes are now listed.

**Test.** `test_repeated_erasure_fails_after_a_failed_read_of_the_model_history` in `tests/operations/test_forget.py`.
