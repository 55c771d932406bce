# A killed heartbeat stayed absent

**Found by** an independent tester.

**Symptom.** After SIGKILL to the [heartbeat](stalls.md), nothing was logged, and every later stall of over 3.4 s skipped rows.

**Cause.** Nothing waited for the child before the learner's stop.

**Fix.** The maintenance thread, which wakes every second, reaps the child and starts another. It logs `heartbeat_restarted`, or
`heartbeat_failed` and tries again. The new process begins a new series of readings, so it covers no earlier time.

A child that copies the descriptors of a running learner keeps its connections open after their close. Closing them in the child would
write the parent's `errno` on a kernel without `close_range`. So a replacement shares the table, by `CLONE_FILES`.

**Cost.** One `waitpid` per second. If a learner with a replaced heartbeat is killed, its locks and ports are free only once that child has ended too.

**Tests.** The last three in `tests/node/test_heartbeat.py`. One kills the child of a real learner twice, and requires a connection to close.
