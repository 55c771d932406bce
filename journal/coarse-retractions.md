# Retractions that a spreadsheet had saved had no effect

**Found by** an independent tester of the importer.

**Symptom.** An analyst marked disputes as withdrawn, and the spreadsheet dropped the seconds. `ingest` succeeded, and the
cleared merchant still scored 163 times the fraud rate.

**Cause.** The later `reported_at` wins, and each retraction was now up to 59 s older than its report. With dates alone,
which are spread over their day, about half were older.

**Fix.** The importer dates a retraction at the end of its day, whole minute or whole second. A first version looked for absent
seconds in the text; a second tester showed that it missed dropped milliseconds and zeroed seconds. Only the row's own cells decide that.

**Test.** `tests/importer/test_coarse_retractions.py`.

**Still open.** A report with only a date is spread over its day, so it can follow an exact retraction of that day. The learner
cannot tell it from a report that was reopened at that instant. Dating such reports at their day's start fixed this, and was undone: with an
hourly feed, a tester found all of them late, against a quarter before. Moving the retraction instead would override an exact reopening.
