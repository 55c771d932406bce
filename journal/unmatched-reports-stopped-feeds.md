# One report beyond the limit of unmatched reports stopped a feed

**Found by** an independent tester of the clients.

**Symptom.** With 200,000 reports waiting, one more refused its batch: 0 of 60 reports of stored transactions counted. The Kafka
example exited at every start, so transactions stopped too.

**Cause.** The learner refuses a batch whole, and both senders took the 409 as fatal.

| Option | Verdict |
| --- | --- |
| Evict the oldest reports | They were acknowledged as durable. |
| Keep waiting reports on disk | It would remove the limit, but needs a new stored format. Not tried. |
| Pause the reports' partition | Matched reports behind the refused one would wait for up to 120 days. |
| Bisect the batch, and leave the refused reports in their source | Chosen. |

**Fix.** `ingest` sends all other rows, and exits with 1 and the count. The Kafka example continues, but stores no offset of that
partition. It rereads from the refused report each day and at each start, so it skips none.

**Cost.** Between 2 and 26 requests for each refused report, depending on how many of its batch are refused. The daily reread grows
until the topic's retention ends it.

**Tests.** `tests/importer/test_learner_refusals.py`, `tests/client/test_kafka_refusals.py`.
