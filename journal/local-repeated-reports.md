# Repeated reports with a later date doubled local scores

**Found by** an independent tester of the importer.

**Symptom.** A chargeback file listed the known frauds 30 days later. Every row was a duplicate, but the mean score went from 0.98 to
2.20 times the fraud rate.

**Cause.** The sample has one time for each id's statements. It must be the latest, to decide against retractions, but it was also
read as the reporting delay. So nearly complete weeks seemed immature.

**Fix.** `replaced.py` keeps the first report of each sampled id whose latest statement is later, and the fit uses its date. Keeping
only the first time in the sample would let a retraction between two reports win if it came last.

**Cost.** The state of version 4 has a new field, with at most two rows for each sampled statement. Reports that release 0.4.0
replaced keep their later date until the first ones are resent.

**Test.** `test_reports_that_are_repeated_with_a_later_date_change_no_score`.
