# A stalled disk locked every client out

**Found by** an independent tester of the core.

**Symptom.** During a stalled sync, 512 ordinary retries made the learner reset every new connection, also for
scores and `/healthz`.

**Cause.** A request that waits for the disk holds its connection, even if the client has closed its side, which
looks like a half-close. 1,024 batches could wait, and any number of unfences, but only 512 connections exist.

**Fix.** A scope has at most 384 unanswered requests of any kind. Further ones get 429.

**Test.** `test_requests_that_wait_for_the_disk_leave_connections_for_other_scopes`.
