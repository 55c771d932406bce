# Kafka consumers of two topics shared one cursor

**Found by** an independent tester of the clients.

**Symptom.** Consumers of `credit` and `debit` rewound each other, and after a wipe one topic was never read again.

**Cause.** The producer id had the kind and the partition, but not the topic.

**Fix.** It has a hash of the topic, whose name can be longer than an id.

A new id without a cursor starts at the old id's. Without that, an independent tester saw the first run count every
message without an id again.

**Test.** `test_consumers_of_two_topics_keep_separate_cursors` and `test_cursor_of_0_4_0_is_continued`.

## Two clusters, and disabled commits

Consumers of two clusters with one topic name shared a producer id. Each took the other's anchor for a
recreated topic and reread its own from the start. The id now has the cluster's id too. A cursor that
0.5.0 stored is read while the new producer has none, and its anchor rejects it in the wrong cluster.
The tests had used a second mock cluster as a recreated topic, which would now pass trivially, so they
recreate the topic in one cluster.

With `enable.auto.commit = false` in the settings file, no offset was committed, and each start reread
the topic. The example now overrides that setting and the commit interval, like its other offset settings.
