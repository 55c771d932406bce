# CSV rows were dropped with status 200

**Found by** an independent tester of the clients.

## Ids that resemble a total

Of 100 rows of numbers, the 50 with ids such as `TRL-000017` were skipped as trailers, by the API and the importer.
`is_summary_row` allowed any digits after a label. A row whose label has the form of an id, and in which most
cells are filled, is now data. A first version took any label with a digit for an id, and another tester had
`Total (20)` ingested as a fraud.

## Stray quotation marks

Two stray marks in an unused column joined 81 rows into one if the last of them ended in an empty cell. The check
counted delimiters after trailing empty cells had been removed. It now counts those of the whole record.

**Test.** `tests/features/test_csv_row_loss.py`.
