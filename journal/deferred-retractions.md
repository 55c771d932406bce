# A report retracted during isolation was shared

**Found by** an independent tester of the core.

**Symptom.** 100 reports that waited on an isolated learner were retracted, and all were shared as frauds
after the heal.

**Cause.** Retractions were applied when rows left the buffer. Deferred rows enter the sums up to 256
cycles later.

**Fix.** The gate applies them in the one function through which rows enter the sums. Whether a report
enters still depends only on rows with its id and on the transcript.

**Test.** `tests/core/test_deferred_retractions.py`, for a heal and for a clean stop.
