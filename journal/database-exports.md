# Six smaller faults with ordinary exports

An independent tester of the importer found them. The tests are in `tests/importer/test_database_exports.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Midnight as SAS, Oracle or DB2 write it gave every row hour 0, and could not be joined with a time column. | Those checks knew fewer separators than the parser. | They see normalized separators. |
| `Page 1 of 1` with a date in the last column was a transaction. | A footer could have only one cell. | Known footers are skipped beside one other cell. A second tester showed that allowing half of the cells dropped sparse transactions. |
| A dispute file of two columns was refused for `(3 rows affected)`. | Footers needed three columns. | The same |
| JSON Lines were refused if all of the first rows omitted a null. | Keys were required like the columns of a header. | The feature is missing, unless the file has an unused key, which could hold it. |
| Evening rows were a day off. | `Local Time` was joined with `Date`, beside a column `Local Date`. | It is joined with that one. |
| Following the advice to map the id column shared nothing. | The rows were already stored without ids, and would count twice. | The advice says that it is for later rows. |
