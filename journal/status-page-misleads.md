# The status page was green for a refused feed, and several of its texts misled

**Found by** independent testers. The tests are in `tests/node/test_status_page.py`, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The page and `doctor` were healthy while every batch of a feed was refused. | All warnings judged accepted rows. | `RefusedBatches` keeps the last 8 producers whose last batch was invalid. It is keyed by producer, because a healthy feed of the same kind would otherwise clear it. It keeps no message, which could quote a row. |
| A failing `/v1/quality` showed "The learner does not answer". | Both requests shared one handler. | The failure is a warning of its own, and the status still updates. |
| The refresh cleared a selection. | Every node was replaced each second. | Unchanged nodes stay. |
| "A verdict needs 30 frauds" stood above a count of 195. | One text covered too few frauds and missing losses. | Each has its own text. |
| `loss_age_s` was the age of the last arrival, while the losses were those of the last refit. | It read the live time. | Each refit stores its last arrival. The test is in `test_status_advice.py`. |
| After a pin, "Worse" read as the pinned model's. | The trend covers the scores at arrival. | The trend says so while a model is pinned. |
| A pause of the process was blamed on the disk or the clock. | It has the same pause reasons. | Their texts name a pause first. The learner does not tell the causes apart. |
| The warning on unshared rows did not say when it clears. | | It does. |
| The warning on collisions repeated one placeholder for each value. | The learner keeps no text of a row. | It counts the pairs that it cannot name. |

**Cost.** One dictionary operation per batch.
