# The Kafka example skipped messages while it had no anchor or no sequence

Found by an independent tester.

- Retention emptied a partition at offset 100, and the topic was then recreated with 300 messages. The consumer waited at offset 100 without an
  anchor, took the new message 100 as one, and never read the first 100.
- After an upgrade, the consumer continued from the earlier producer id's cursor. A restore before its first batch left its own sequence at 0, so nothing
  showed the restore: 110 of 210 messages arrived.

**Fix.** In a partition that starts at its beginning, the first message becomes the anchor only if a second reader also gets it first. A comparison with the
low watermark would not do: markers of transactions and compaction leave gaps. Both readers start at offset 0: librdkafka resolves `OFFSET_BEGINNING` from its last fetch, which made the first version
of this fix pass the simulation and fail on the mock broker. A new producer id sends an empty batch *before* it reads the earlier
cursor, so any later restore shows in its sequence.

**Test.** `tests/client/test_kafka_cursors.py`: 600 seeded histories of retention, recreated topics, restores and crashes on a simulated broker.

**Cost.** One fetch and one empty batch per new partition. A cursor of 0.5.0 has no anchor, so it still cannot reveal a topic that was recreated before the first new message.
