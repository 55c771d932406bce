# A log line overwrote the ledger

**Symptom.** A learner that was started with descriptors 0 to 2 closed could not start again: `ledger.log` began with JSON.

**Cause.** `open` returns the lowest free descriptor, so the ledger became descriptor 2, to which the event log writes.

| Option, compared by reasoning | Verdict |
| --- | --- |
| Log through `sys.stderr`, which is None in that case | C libraries and fatal errors still write to descriptor 2. |
| Move each storage file above descriptor 2 | It misses SQLite, temporary files and sockets, and another thread can write before the move. |
| Open the null device in each command | A new entry point can forget it. |
| Open it when the package is imported (chosen) | It covers every command and the client. `run_learner` repeats it, for a caller that daemonizes after the import. |

**Test.** `tests/test_descriptors.py`.
