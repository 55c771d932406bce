# A standby with a slow clock superseded the live learner

**Found by** an independent tester.

**Symptom.** A copy whose clock was 5 minutes behind stayed active, and the learner that had run for 30 s was superseded permanently.

**Cause.** The two processes compared their start times by their wall clocks.

**Fix.** A claim also has its process's uptime. A proof was created between the receiver's nonce and its arrival, which bounds the true difference of the starts.
Wall clocks decide while they fit those bounds. Otherwise a process stops unless it may be at least 5 s older.
The first attempt let the other process stop only if it was surely younger. With a lead of 3 s and claims that took 2 s, neither stopped.

**Cost.** With a wrong clock, both copies can stop: if they started within 5 s, or if the error is under the 60 s of a nonce.
If they started within seconds and their claims take over 5 s, neither stops until a claim arrives sooner.

**Test.** `tests/node/test_duplicate_detector.py::test_later_copy_stops_whatever_its_wall_clock_shows`.
