# `forget` kept failing after the damaged model history was deleted

**Found by** an independent tester, who read the code.

**Symptom.** The operator deletes `models.sqlite`, but not `models.sqlite.damaged`. Once the learner has created a new history, every
`forget` exits with status 1. The test also showed that a `models.sqlite-wal` without its database outlived a successful erasure.

**Cause.** The marker was tied to the file's name, and nothing removed it.

**Fix.** If the history is absent, the learner removes the other files `models.sqlite*` before it creates one, and so does `forget`.

**Test.** `test_repeated_erasure_fails_after_a_failed_read_of_the_model_history` in `tests/operations/test_forget.py`.
