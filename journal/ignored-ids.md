# Following an error's advice shared rows twice

**Found by** an independent tester of the importer.

**Symptom.** A file had one empty id beyond its first chunk. `ingest --unfence` sent 38,256 rows, stopped, and advised
`--column transaction_id=`. With that option all rows were sent again, and scheduled twice.

**Cause.** Rows with ids are recognized by the learner, and rows without by the history. Nothing connected a run with ids to a
later one without.

**Fix.** Under that option, the learner is asked for the values of each unread column that could hold ids, before each chunk
is sent. It is refused if more known ids have the same features than chance explains. A first version knew only the usual column names, and judged
each 128 rows alone; a tester broke both, and then a second version with ids that repeat. Reused row numbers have other features, and pass. The message now gives the
advice only for a file in which no row has an id.

**A deleted id column.** That left a file whose id column was deleted, or is no longer mapped. Each batch with new ids now leaves
one window for each 256 rows and 32 row digests in the history: about 50 digests for 5,000 rows, a sixtieth of a batch without ids. It is
recorded after its receipt, because rows that were dropped for reused row numbers must be accepted without them. An account that cannot
write the history still ingests rows with ids, without this check.

**Tests.** `test_rows_that_were_sent_with_ids_are_refused_when_their_ids_are_ignored`, `tests/importer/test_deleted_ids.py`.
