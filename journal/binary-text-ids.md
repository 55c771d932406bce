# A 16-character id in Parquet was read as a UUID

An independent tester of the importer ingested the same 100 rows as CSV and as Parquet, and the learner
counted 200. The Parquet column was binary with a fixed length of 16, and every such value was
formatted as a UUID, including `TX00000000000017`.

Now a value is text if it is printable UTF-8 and has no UUID version, unless the column's type is UUID.
A standard UUID is never ASCII, so neither passes for the other. Each value decides only for itself.

A second tester noted that rows which an earlier release had sent would now get new ids, and be shared
twice. So for such a column, `ingest` first asks the learner whether it knows the UUIDs, and refuses the
file if so. That costs one request per 128 rows.

The test is `tests/importer/test_binary_ids.py`.
