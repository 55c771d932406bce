# Silence on a slow link was taken for an answer

| Found by | How it showed | Cause |
| --- | --- | --- |
| An independent tester of the core | On links of 45 kB/s, a member that was down for 20 s never rejoined, and reported `active`. | A state is one frame of 160 kB. A link was closed after 15 rounds without a whole frame, although bytes arrived. |
| The same | After a wipe, that member published an untrained model as resolved. | 40 rounds without an answer counted as "no better state". |
| A lead of that tester, reproduced in the simulator | After an undetected rollback, it served the old snapshot. | The same, after 11 rounds. |
| A second tester of the core | When a queue of 4 s drained, a running learner skipped 2 s of rows. | A frame's delay counted as an error of the sender's clock, so the agreed time lagged and then jumped. |
| The same | A restored member of an alliance of two served the backup's model as resolved. | It judged the only answer implausible under its own outdated state, and then timed out. |

## Fix

- Any byte is progress. Behind a state, both ends allow 300 unacknowledged frames, and the frames that then arrive at once are no
  violation of the rate limit.
- An answer is pending until it arrives, or until the peer has acknowledged the request for as long as its rate limit could delay
  it. Pending answers extend the timeouts of a join.
- An adopted state is several cycles old after a slow transfer, which by the code would make the learner ask again for ever. The first
  merge after one therefore takes the neighbors' lead, and disagreement causes no further request for one rotation of 64 cycles.
- A frame whose round trip was unusually long changes the estimate of the sender's clocks only by what the round trip cannot explain.
- After a known loss, the only neighbor's state is adopted after 40 rounds unless it is impossible, as it was after 24 cycles anyway.
- A learner that is behind reports `joining`.

Sending the state in parts was rejected by analysis. It needs a new protocol with its own flow control, slows joins on fast links, and
the state would be as old on arrival.

## Tests and cost

13 of the 15 cases of `tests/simulation/test_slow_members.py` failed before the fix: a restart, a partition, a wipe and a rollback
on links of 45 and 15 kB/s. `tests/core/test_slow_links.py`, `tests/learning/test_missing_answers.py` and
`tests/node/test_link_limits.py` cover the rest. On real processes, the first case's disagreement fell from 1.24 to 0.001.
It was 0.001 at 25 kB/s too. At 14 kB/s, it was 0.27 before any restart, 15 s after the limit began; that was one run, and was not traced.

The protocol is unchanged. Where there is no quorum, a neighbor that trickles bytes can delay a join by 300 rounds. A majority of
such neighbors can keep a learner that lacks its state at 503.

Every start transfers whole states, so the first snapshot is late on congested links. Answers could omit a state that has no more
information than the asker's. That was not built, and `tests/core/test_slow_links.py` has the expected failure.
