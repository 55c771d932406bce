# An exception in a refit stopped the learner at every start

**Found by** a review of earlier bugs in the fit, each of which had this effect.

**Symptom.** The writer's thread reported the exception, and the process ended. The next start fitted the same rows, and ended too.
So a bug in a derived model also stopped ingestion, sharing and snapshot scores.

| Option | Verdict |
| --- | --- |
| Keep scoring with the last fit | It lacks acknowledged rows, and a start has no last fit. |
| Drop the rows that were to be fitted | They were acknowledged. |
| Catch the exception in the core | The simulator and the tests would no longer show such bugs. |
| Count it as a failed write in the node, and refuse local scores | Chosen. |

**Fix.** A refit changes nothing until its result is applied, so `node/disk_writer.py` reports its exception as `write_failed`, with the type
and the line, but not the message, which may quote a row. The rows stay, also in checkpoints. Local scores, the local model's export and `/readyz` (which an independent tester found missing)
get 503 until a refit succeeds, which is tried every 25 rounds. A pin still scores. Merges continue in between, and bound the memory.
A start catches the exception of its own refit, and leaves the report to the first retry.

A failed fit of the card history's trees is now handled like its failed read: it is reported and repeated, and the last trees keep scoring.

**What remains.** If the merge itself keeps failing, the new rows accumulate in memory. An exception while the event loop applies a
refit's result still ends the process, and so does one in the refit of an upgrade from 0.5.0 or earlier.

**Test.** `tests/node/test_failed_refits.py`, on real processes. It first compared rows without times, whose scores depend on their arrival by up to 0.1%.
