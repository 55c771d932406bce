# A retired column stayed required until a restart

**Found by** an independent tester: 20 s after the start time, scores and batches without the column got 400.

**Cause.** The API compiled its encoder once.

**Fix.** A reload gives the encoder the version's optional columns, which change no index. A replica asks for them every 10 s.

**Cost.** One compilation of the encoder on the event loop, per version that retires a column.

**Test.** `tests/cli/test_appended_fields.py::test_retired_column_is_optional_without_a_restart`.
