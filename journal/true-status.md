# The status page, `doctor` and the alerts

Independent testers of the operator's tools and of the page found these.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the advised raise of a share delay, the advice asked for a higher one each time | Lateness was measured against the old watermark, and added to the new delay | The counter keeps each late row's age. Lateness is that age less the present delay. If none is left, the text says when sharing resumes. |
| 45% of rows without an id were green; with the rest late, all were called late; times 2 hours ahead were green | One threshold of 50%, only the largest cause, and no count of rows ahead | Every cause is listed with its count. Rows that no correct export has warn from 10%. Rows ahead are counted by their own time, so postponed reports and history are not. |
| A stopped feed still showed a verdict on "recent rows", and an advancing chart | The losses had no date | `loss_age_s` dates them, and the chart takes a point only with new rows |
| A feed that got 401 for every batch fired no alert | A request that was refused by its head was counted under `unknown` | The head keeps its route's name |
| An exhausted neighbor was not reported | Only failed links counted as down | A linked member that the search skips counts too, and `doctor` names it |
| `MeshwellRoundsStopped` took 7 minutes | A 5-minute rate, and then 2 minutes | It compares the counter with that of 2 minutes before |
| After a pause by a low cap, a restart and a raise, rows were shared with a noise multiplier of 458 | The start calibrated the noise to a cap under which nothing can be shared | Such a start keeps the noise of the recorded spend. `doctor` reports other changes of the noise that await a restart. |
| After an installation without a restart, `doctor` called a velocity column local while the running 0.4.0 shared it (a later tester) | It recognized an older release only by a status field that 0.4.0 has | It warns if any field of the present status is absent. The test is in `test_doctor.py`. |

**Cost.** Two array comparisons per batch, which were not timed.

**Tests.** `tests/node/test_status_advice.py` follows the advice on learners. `test_status_page.py` checks the texts in
Chromium, and `test_metrics.py` the route and the alert.

## Causes of past rows

| Symptom | Cause | Fix |
| --- | --- | --- |
| Skipped rows were blamed on a fault that began after them | The text used the present pause reason | It names no single cause, and points to the log. A present pause has its own warning. |
| A file feed stayed red until its next file, after the share delay was raised | Its late rows remained the recent ones | They are no warning once the delay is enough and no row has arrived for 30 s |
| The page was green beside "worse than a constant" | The verdict was not a warning | It is one |
| An improvement was captioned "from -12.5% to 0.0%" | That was the axis range | The caption says so |
