# The event loop read from the disk

A slow disk would have delayed rounds, scores and health checks at each of these reads.

| Found by | Read | Fix | Test |
| --- | --- | --- | --- |
| The work on [request latency](flat-requests.md) | `POST /v1/check-reports` looked up to 128 ids in segments. | The lookups run on the batch log's thread, and alternate with its writes. | `tests/core/test_report_lookups.py` |
| `strace` of a real learner's main thread | The first handshake with each peer loaded the key and the certificate. | The settings' thread reads them, and `ssl` gets them through pipes. | `test_handshake_reads_no_file` |
| Reading the code | Logging an exception read source files. | It logs only names and line numbers, as before, without loading the lines. | `test_logging_an_exception_reads_no_source_file` |

A thread of their own was rejected for the lookups. A checkpoint could remove a segment during one, and the missing files
would count as lost ids.

**Cost.** A check waits behind a stalled sync, and always compares the feed's profile. The pipes need `/proc`.

**What remains.** The loop writes log lines to standard error. It never blocks on a pipe or on the journal's socket, but
can on a regular file.
