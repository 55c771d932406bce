# Retractions needed more than the id's flags

**A report that trains was receipted as a duplicate.** An independent tester of the importer sent a report that was later than
its retraction. It restored the fraud in the local model, but `ingest` printed "Ingested 0 rows". The flags say that a report and
a retraction were seen, but not when, so a resend and a new report look alike.

**A retraction missed its report.** A reader of the code saw that with a report delay of over 60 days, a waiting report outlasts its
claim. The retraction then found no claim, and the report was shared. A test confirmed it.

**Fix.** `privacy/retractions.py` records every retraction, whatever the flags say, and the latest statement about each retracted
id. A row that reverses that statement is receipted as fenced, because it trains only the local model. Asking the local model
instead was not built: it learns queued rows after the receipt is sent.

**Cost.** One entry in memory and in the checkpoint per retracted id, for 62 days. A retraction that 0.4.0 stored has no time, so
the next report about its id is receipted as fenced, even if it is a resend.

**Test.** `tests/core/test_restated_receipts.py`.
