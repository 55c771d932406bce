# A batch with other card ids was acknowledged as a duplicate

**Found by** an independent tester of the core.

**Symptom.** `resend-1` started at sequence 0 again, now with `card_id`. It got `is_duplicate`, and none of its 1,000 rows entered the card history.

**Cause.** The digest that verifies a retry omitted the card, the exact amount and the local columns.

**Fix.** The digest covers each local column in which the batch has a value. A column that it lacks is left out, so a retry stays a duplicate after the member declares one.
With such values the hash is keyed by `card_key`; otherwise the log of a one-row batch would confirm a guessed card number. Digests that 0.6.0 stored still match.

**Test.** `tests/local_features/test_retries.py`.

**Cost.** A retry with local values gets 409 if `card_key`, or one of the columns that it has, changed since its acknowledgement.
