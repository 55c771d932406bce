# Seven ways in which files were misread or lost rows

An independent tester of the importer found all seven. `tests/importer/test_cell_spellings.py` has a
test of each, which fails without its fix.

| What happened | Cause | Fix |
| --- | --- | --- |
| After `"BIG JOE` in row 11, the footer `"Total rows: 100"` closed the cell. 89 rows were lost without a note. | Only a record's first and last lines were compared with a whole row. | Three whole lines refuse the file, and so do two if text follows the closing mark. |
| One JSON row with `timestamp` took the time from 199 rows with `authorized_at`, which were fenced. So one row decided whether others were shared. | The preferred alias among all rows' keys applied to each row. | A row that has only another alias refuses the file. This covers ids and retractions too. |
| Under `--implied-decimals`, `$1250`, `1,250` and `1250.0` were 100 times too large. | Only bare digits were scaled. | Every spelling of an integer is scaled. `1250.0` and `12.00` have two readings, and are invalid. |
| `3/1/2026 2:15 PM UTC` in the hour column ignored `--time-zone`. | Only ISO 8601 was converted, and a failed conversion fell back to the hour as written. | Every instant is converted, or is invalid. |
| `0.25` in a time column, which is 06:00, became 00:25. | Under three digits, the point was taken for a colon. | It needs `--time-digits days` or `hhmm`. |
| One Latin-1 value in a binary Parquet column made 15,000 rows invalid. | A failed cast replaced the chunk's whole column. | Each value is decoded alone. |
| Exact 17-digit ids in a `decimal(38,10)` column were invalid, as rounded floats. | Their text had a fraction of zeros. | Long whole decimals are written as integers. |
