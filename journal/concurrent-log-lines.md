# Two threads that logged at once ended the process

Found by an independent tester: with read errors on one file of each segment, which parity covers, the learner exited with
`RuntimeError: concurrent poll() invocation` in 5 of 8 runs.

**Cause.** `EventLog` has one `select.poll` object, which releases the GIL and refuses a second thread. Each writer thread logs its
own read errors, and treats an unexpected exception as fatal. The rate limits and the counts of dropped lines were shared without a lock too.

**Fix.** One lock covers the poll and those counts. The write is outside it, so a log file on a stalled disk blocks only the thread that writes.

**Test.** `test_concurrent_threads_write_whole_lines` in `tests/node/test_event_log.py`.

**Cost.** One uncontended lock per line.
