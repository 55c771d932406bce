# Kafka consumers of two topics shared one cursor

**Found by** an independent tester of the clients.

**Symptom.** Consumers of `credit` and `debit` rewound each other, and after a wipe one topic was never read again.

**Cause.** The producer id had the kind and the partition, but not the topic.

**Fix.** It has a hash of the topic, whose name can be longer than an id.

**Cost.** The new ids have no cursor, so the first run reads each topic from its beginning.

**Test.** `test_consumers_of_two_topics_keep_separate_cursors`.
