# The Kafka example skipped the start of a recreated topic

**Found by** an independent tester of the clients.

**Symptom.** A running consumer continued a recreated topic at its old offset. A restored learner's cursor of the
old topic was used in the new one. With idle partitions, a wiped learner was not noticed.

**Cause.** An offset does not say which topic of that name it belongs to, and positions were checked only when a
message arrived.

**Fix.** The cursor also has the offset and hash of a recent message. A second consumer looks for that message at
each assignment and every 5 s, when the learner's sequences are compared too. If it is gone, the partition is read
from its beginning. The example also stops at the errors after which librdkafka skips messages; its source shows the
skip for an unknown message format. No test provokes those errors.

**Not used.** Kafka's topic id would be exact, but `describe_topics` timed out against librdkafka's default mock broker,
and neither Debian nor conda-forge has a real one. Nothing here ran against a real broker.

**Cost.** If compaction removes the message, the partition is read again.

**Test.** The tests of recreated topics in `tests/client/test_kafka_consumer.py`.
