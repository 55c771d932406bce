# Neighbors reveal an old image

Found by the reviewers of the proof, and [first left open](limits-after-a-lost-disk.md).

**Symptom.** After a machine image was restored, the recorded spend fell and a lowered cap was forgotten. A row was shared twice
if the lost process had a shorter delay, or if the row returned as another kind.

**Cause.** The image takes back every file, so the start looks like one after a crash.

| Option | Verdict |
| --- | --- |
| After every downtime, fence what a lost process could have shared | Reasoned only. Each ordinary crash would fence timely rows, and for 60 days the reports of its downtime. It does nothing for the spend. |
| Put the settings in the hello's process claim | A hello is up to an hour old, so it misses an image of a running process. |
| An authenticated summary in each frame with new sums | Built. A crash costs nothing. |

**Fix.** A neighbor keeps the last summary and returns it in its hello, before the learner has an agreed time. The summary has
used watermarks, which never pass a durable reservation. One that passes the disk's therefore proves a loss, and replaying one
against an intact disk does nothing. The learner then takes the larger spend, watermarks and round offset, so rows up to the
latest watermark of any kind are late. Their reports are fenced, or withdrawn if they arrived before the first neighbor. A lower cap applies until
the operator changes the cap or runs a restore. [The first design](rollback-detection.md) needed such echoes for every rollback.
These only add to the watermarks, so a neighbor that withholds them gains nothing new.

An independent tester broke the first two versions:

| Symptom | Cause | Fix |
| --- | --- | --- |
| A resent id was shared again under a later time, which 0.4.0 prevented. | The summary raised the fence, and a fenced row claims nothing. | Only the watermarks move, so resent rows are late and claim their ids. |
| A restart revived the withdrawn reports. | Their list was only in memory. | The replay and the checkpoint have it. |
| An image from just after a restore forgot a lowered cap. | Every summary then counted as part of the declared loss. | Only one from before the restore's record does. |
| A report whose write was in flight during the merge was shared. | It was checked before the merge, and added after the clock was confirmed. | Reports that arrived before the merge are checked again. |
| A later wipe or older data directory forgot the returned cap (two other testers). | The start marker lacked it, and the wipe's record took the member file's cap. | The marker has it, and only an edit or `meshwell restore` ends it. |
| Stored windows could be output twice (from reading the code). | A quick start still continued from the image's clean stop. | A proved loss discards that stop. |

**Cost.** 96 bytes per link and cycle. Neighbors learn the member's cap and share delays. Releases up to 0.4.0 get no summary, and
keep none. If the delays of labelled rows or transactions are not the shortest, a proved loss skips the difference.

**What remains.** Summaries are in memory, so they are lost if all neighbors restart too, which in an alliance of two is one
restart. That is a choice: neighbors could store them. A lost process that stayed within the image's reservation is not proved, and its lowered
cap does not return. A labelled row that arrived and fell due in those seconds can be shared again as a report, which a reader of the proof
showed on real processes. The summary then equals that after a crash. The position of the batch log would tell them apart, but it depends on
the rows. Fencing the reports of the last seconds before every crash would be safe, and needs a list of crashes for 60 days; it was not built. The simulator exchanges no summaries, so the random fault runs do not cover a proved loss.

**Tests.** `tests/core/test_ledger_summaries.py`, and `tests/node/test_summary_exchange.py` on real processes.
