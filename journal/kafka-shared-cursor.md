# Kafka consumers of two topics shared one cursor

**Found by** an independent tester of the clients.

**Symptom.** Consumers of `credit` and `debit` rewound each other, and after a wipe one topic was never read again.

**Cause.** The producer id had the kind and the partition, but not the topic.

**Fix.** It has a hash of the topic, whose name can be longer than an id.

A new id without a cursor starts at the old id's. Without that, an independent tester saw the first run count every
message without an id again.

**Test.** `test_consumers_of_two_topics_keep_separate_cursors` and `test_cursor_of_0_4_0_is_continued`.
