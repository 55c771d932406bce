# Times and dispute files that were misread without a refusal

**Found by** an independent tester of the clients. An earlier one had noted the status `Won`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `Txn Timestamp` without a zone was dropped from 36,836 rows, and a rerun could not add it. | An alias without a valid value was ignored, also if it lacked only an option. | An `AmbiguousTimeError` refuses the file. |
| 100 of 100 withdrawn reports stood. | A report's local time was read as UTC. | Only a date defaults to UTC. |
| `Dispute Time` was ignored beside `Dispute Date`. | Only the event time was joined. | One join and one refusal serve both times. |
| Rows marked `Won`, or `Y` under `Withdrawn?`, were frauds. | Unread columns were not examined. | `check_outcomes` refuses the file. |
| The API counted 200 retractions under `withdrawn` or `isRetracted` as reports. | The flag is optional, and only files have aliases. | `check_retraction_keys` refuses the body. |
| 25 reports above a wider second header were dropped as titles. | The line with the most names was the header. | An earlier line with two names and a row below it makes that a second header. |
| `txn:2,,` was skipped as a footer. | Any lone text with `:`, `#` or a space was one. | In an id column, one word, or a word and a number, is an id. |
| 10,000 rows without ids counted twice in an appended export. | Matches with the file's own producer were skipped. | `_check_repetition` refuses them, also within one run. |
| In JSON Lines, an omitted `hour` was derived or missing, depending on other rows. | It was derived until the key first occurred. | Such a file is refused. |
| A CSV body from `curl --data` got 200 with no rows. | Without line breaks, the rows were part of the header. | A header with numbers and no line break is refused. |

No outcome is interpreted: an issuer that won a chargeback had a fraud, and a merchant that won had none. The API does not
refuse a key such as `status`, which would stop feeds that follow the manual.

**Cost.** Files that were read with a guess now need `--time-zone`, `--ignore-column` or `--allow-overlap`. A file without ids
looks up its windows in the history, also if no other file is there. A JSON report with an unused key and no flag is decoded twice.

**Tests.** `tests/importer/test_dispute_layouts.py`, `test_appended_overlaps.py`, and
`test_times.py::test_ambiguous_time_under_another_name_is_never_dropped`. Tests that relied on the dropped time now pass an option.
