# Retractions that a spreadsheet had saved had no effect

**Found by** an independent tester of the importer.

**Symptom.** An analyst marked disputes as withdrawn, and the spreadsheet dropped the seconds. `ingest` succeeded, and the
cleared merchant still scored 163 times the fraud rate.

**Cause.** The later `reported_at` wins, and each retraction was now up to 59 s older than its report. With dates alone,
which are spread over their day, about half were older.

**Fix.** The importer dates a retraction at the end of its day, whole minute or whole second. A first version looked for absent
seconds in the text; a second tester showed that it missed dropped milliseconds and zeroed seconds. Only the row's own cells decide that.

**Test.** `tests/importer/test_coarse_retractions.py`.

**A date against an exact time.** A report with only a date is spread over its day, so it could follow an exact retraction of that day.

| Option | Result |
| --- | --- |
| Date such reports at their day's start | Right order. With an hourly feed all of them were late, against a quarter before, so it was undone. |
| Move the retraction behind the report's spread | It overrides an exact reopening. |
| Refuse the retraction | The importer does not know how an earlier file dated the report. |
| **Share at the spread time, and order by the day's start** | The spread is a function of the id, so `remove_date_spread` recognizes it exactly. Overlapping intervals are a tie, which the retraction wins. |

Reports with a finer resolution than a day are no longer spread. An exact retraction under `--time-resolution` was moved behind the
report that 0.4.0 had spread, and so overrode reopenings of the next 24 hours. Both readings are possible, so that row is refused.

**A retraction at midnight.** An independent tester retracted dated reports over the API, which needs a time, at `00:00:00Z`. All 40 stayed frauds.
`remove_date_spread` put a dated report 5 s after midnight, because the local model rounds times and it must not tie with the previous day's end.
Moving retractions past that margin in the join failed the quality report's oracle: it overrode exact reopenings within those 5 s. Now only the local model, which already
rounds by up to 3 s, uses the margin (`separate_days`). The other readers compare exact times. The test is `tests/core/test_statement_times.py`.

**A retraction dated tomorrow.** Another tester used the local date east of Greenwich. Its end was over a day ahead, so the local model replaced it by the arrival, which preceded the report.
Such a retraction now gets the latest time that the model accepts.
