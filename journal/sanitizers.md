# Sanitizers and fuzzing

The C modules of `580859c` were built with `-fsanitize=address,undefined,float-cast-overflow`, and run with the
sanitizer's library preloaded and `PYTHONMALLOC=malloc`. A deliberate overread was reported, so the build detects one.

| Check | Result |
| --- | --- |
| All tests | No report. 5,476 passed. |
| 3.0 million calls of 26 native functions, each a call from a test with one byte string mutated. They include the parsers of frames, HTTP heads, CSV, JSON, packed tables and filters. | No report, crash or hang |
| 6,000 mutations of each text format: member file, alliance file, card, features, snapshot and backup manifest | Two tracebacks |

47 tests did not pass on that build. In 41, Chromium did not start or a script with `curl` hung. Five check time, threads or the
allocator. `test_new_alliance_waits_for_its_reports_and_stays_calibrated[200]` missed its bound, probably because the build rounds
differently; that was not traced.

## The two tracebacks

A manifest could name any path, and one with a NUL byte raised `ValueError`. It may now name only files. An integer of over
4,300 digits in a feature specification raised `ValueError` too, and now gets the file's error.
`tests/formats/test_mutated_files.py` shows both.
