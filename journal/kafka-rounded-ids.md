# The Kafka example passed on rounded ids

**Found by** an independent tester of the clients.

**Symptom.** 100 messages with the id `1.23457E+14` were one row and 99 duplicates. The API refuses that id.

**Cause.** The example parsed each message and encoded it again, without the exponent.

**Fix.** It sends each message's own text.

**Test.** `test_rounded_id_stops_the_consumer`.
