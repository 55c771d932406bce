# A row's fate depended on its batch

**Found by** an independent tester of the clients.

**Symptom.** A JSON row without a feature's key was accepted beside a complete row and refused alone, so the
Kafka example dropped valid messages.

**Cause.** Required keys were checked on the union of a batch's keys.

**Fix.** `RowSchema.check_row_keys` judges each row. An absent feature is missing, as the manual says. The
batch check had also caught misspelled keys, which would now have become missing values silently. So a row
is refused if an unused key equals an absent required one up to case and spacing, or if it has unused keys
and no feature. A later tester showed what that had left: rows with `event_time` and no `hour`, which `ingest` derives, were
scored with a missing hour. For a score, the time now counts as a key that may hold the hour.

**Still open.** A key with an unrelated name, such as `amt`, has the bytes of an unused key beside an omitted null. Refusing both would
stop feeds that follow the manual, and judging by the batch was this bug.

**Cost.** A row that lacks a required key and has an unused one is decoded a second time, in Python.

**Test.** `tests/features/test_row_independence.py`. Two existing tests expected the refusal of a row with an
absent feature, and now use a misspelled key.
