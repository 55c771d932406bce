# Rows behind links with latency never reached the model

**Found by** an independent tester of the core.

**Symptom.** With over 200 ms in both directions, a member was `isolated` and shared nothing. If only its outgoing frames were late, it
was `active`, and its rows counted as shared but were lost.

**Cause.** Each step of the averaging mixes only the codes of the previous round. A learner knew whether it had mixed its neighbors'
codes, but not whether they had mixed its own.

## Fix

- If most round trips exceed two rounds, a learner ends each cycle in step 4, and sends the next one's first codes then. Neighbors already
  keep such codes, mix them under the limits of step 0, and spread them in the other six steps. No frame's layout changed. An independent tester
  who read the proof found that the check for a clock jump, and the ledger's summary, were still only in step 0. A resumed memory image
  could thus release its sums again. Both now follow `may_close_windows` (`tests/core/test_early_closings.py`).
- That learner merges one round later, so that it still follows the model at the highest latency at which it shares.
- A frame's acknowledgement and schedule round show how late the learner's own frames arrive. Beyond four rounds, its rows wait.

Four real members, of which only the slow one has rows, after 90 s, in one run each:

| Latency out, in | Gain share before | After |
| --- | --- | --- |
| None | | 0.17 |
| 500 ms, none | 0.05 | 0.20 |
| 400 ms, 400 ms | | 0.21 |
| 1,500 ms, none | | The rows wait. |

Ten simulated members with 400 ms on every link reached 0.35 to 0.37, against 0.01 before and 0.39 without latency.

## What failed

| Attempt | Result |
| --- | --- |
| The slow learner counts the information of its own sums. | It led its neighbors and ignored their votes: a lasting disagreement of 0.29. |
| It takes no step from those sums (`experiments/link-latency`). | With the largest of 12 members slow and late labels: 0.587, against 0.589 before the fix, 0.624 with the step and 0.619 without latency, on one seed. |
| It plans before its merge, as other learners do. | 21 to 73% of its sums were of windows that its neighbors closed too. With the last merged plan, 59 to 99%. |
| It assumes that the phase correction makes the latency symmetric. | A latency that rises on an open link counts as a queue, and shifts no phase. |
| It takes the median over all links. | An independent tester found that two members with a fast link stopped sharing when their other two neighbors were 1 s away. Such links now count only if there is no other. |

## Tests and what remains

`test_rows_behind_slow_links_reach_every_model` and `test_rows_wait_while_only_the_outgoing_frames_are_too_late`.

A slow member's rows count less: where they are the only ones of three or five members, the mean gain share was 0.23, against 0.35. With three members
and 500 ms each way, 20 seeds gave 0.03 to 0.35, against 0.37 to 0.39 without latency. Since [young windows close early](young-windows.md), all 20 give over half of the gain. Beyond
four rounds, votes arrive after their cycle, and the member does not follow the model. That is an expected failure.
