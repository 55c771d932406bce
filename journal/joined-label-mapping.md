# A join refused the options of its transactions

**Found by** an independent tester of the importer.

**Symptom.** `ingest --transactions` refused `--column is_fraud=NAME`, although the manual says to pass the options with which the
transactions were ingested.

**Cause.** The mapping also applied to the dispute file, which needs no label column.

**Fix.** For that file the mapped label is optional. It is still read where it exists. A second tester showed that a first
version then ignored the file's own `is_fraud`, and ingested dismissed disputes. That name is now read too.

**Test.** `test_join_accepts_the_label_mapping_of_the_transactions` in `tests/importer/test_dispute_files.py`.
