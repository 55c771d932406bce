# Reports that were dated by their list doubled local scores

**Found by** an independent tester of the importer.

**Symptom.** With 90 days of transactions and monthly lists of frauds, the mean score was 2.1 to 3.2 times the fraud rate.

**Cause.** A report's wait for its list is no reporting delay, and the maturities allow for it. But only reports of the same minute
counted as one list, and the importer had spread them over their date. A job that dates its reports over an hour did the same.

**Fix.** The pause before a list also applies to later reports, less twice the time since its end. In-process, lists every 14 to 90 days
that are spread over an hour or a day went from 0.92 to 2.83 times the rate, to 0.79 to 1.04, as without the spread.

**Test.** `test_reports_that_are_dated_by_their_list_keep_the_level`.
