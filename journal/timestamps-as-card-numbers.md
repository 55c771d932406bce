# A file with times such as 20260301091500 was refused as card numbers

**Found by** an independent tester of the importer.

**Symptom.** At 1,500 rows per second, `ingest` stopped part of the way through, because the feature `hour` had card numbers.

**Cause.** An hour that is derived from the time has the time's cells. One 14-digit time in ten has a valid check digit, and the
first 200 rows of a chunk were all in one second.

**Fix.** The values of an hour column are not inspected. Only the hour of day is read from them, and a card number is no valid time.

**Test.** `test_compact_timestamp_is_not_taken_for_a_card_number`.
