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

## The member lists its other keys

The open case is now refused: a row that omits a required feature and has an unknown key. The member states the answer in `unused_keys`
(`--ignore-column` for a file). Each row is still judged alone.

| Option | Verdict |
| --- | --- |
| One switch, "an absent key is null" | Rejected. Every producer that omits nulls would set it, and a later rename to `amt` would be silent again. |
| A parameter of the request | Rejected. Every producer and both clients would have to change. |
| A list in the member file | Chosen. One edit covers all producers. |

The id, the times, the label and `txn_count_1h` of the first default specification need no entry. **Cost:** a feed that omits nulls and has other keys
gets 400 after the upgrade until they are listed. Fraud reports are exempt, because their features come from the transaction.
