# A report that trains is receipted as a duplicate (open)

**Found by** an independent tester of the importer.

**Symptom.** A report that is later than its retraction restores the fraud in the local model, but `ingest` prints
"Ingested 0 rows".

**Cause.** The receipt comes from the id's flags, which say that a report and a retraction were seen, but not when. A
resend of the first report and a new report look alike there. Only the local model compares their times.

**Not yet tried.** Let the local model say which restated rows changed it, before the receipt is sent.

**Test.** `tests/core/test_restated_receipts.py`, an expected failure.
