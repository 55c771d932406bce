# A row's fate depended on its batch

**Found by** an independent tester of the clients.

**Symptom.** A JSON row without a feature's key was accepted beside a complete row and refused alone, so the
Kafka example dropped valid messages.

**Cause.** Required keys were checked on the union of a batch's keys.

**Fix.** `RowSchema.check_row_keys` judges each row. An absent feature is missing, as the manual says. The
batch check had also caught misspelled keys, which would now have become missing values silently. So a row
is refused if an unused key equals an absent required one up to case and spacing, or if it has unused keys
and no feature. A key with an unrelated name cannot be told from an unused one.

**Cost.** A row that lacks a required key and has an unused one is decoded a second time, in Python.

**Test.** `tests/features/test_row_independence.py`. Two existing tests expected the refusal of a row with an
absent feature, and now use a misspelled key.
