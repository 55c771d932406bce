# Queued frames got honest neighbors banned

**Found by** an independent tester of the [fix of slow links](slow-links.md).

**Symptom.** After a state had arrived at 6 kB/s in parts of 4,096 bytes, the learner banned every neighbor for 10 s.

**Cause.** It allowed one extra frame for each round in which bytes of the state arrived, but the sender queues one in
every round.

**Fix.** Every round in which a frame is incomplete counts.

**Test.** `test_frames_that_waited_behind_a_slow_frame_are_no_violation`.
