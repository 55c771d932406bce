# A 16-character id in Parquet was read as a UUID

An independent tester of the importer ingested the same 100 rows as CSV and as Parquet, and the learner
counted 200. The Parquet column was binary with a fixed length of 16, and every such value was
formatted as a UUID, including `TX00000000000017`.

Now a value is text if it is printable UTF-8 and has no UUID version, unless the column's type is UUID.
A standard UUID is never ASCII, so neither passes for the other. Each value decides only for itself.

Such ids that an earlier release stored from Parquet are not recognized if they are sent again.

The test is `tests/importer/test_binary_ids.py`.
