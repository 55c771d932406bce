# Three more columns were misread silently

**Found by** an independent tester of the importer. `tests/importer/test_ambiguous_columns.py` shows them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Refunds trained as purchases if marked `Purchase`/`Credit` or `Dr.`/`Cr.`, or in a column `Payment DR/CR`. | The check knew only bookkeeping words, and took "payment" for a card's funding. | It knows purchases, sales and refunds, and `DR/CR` decides in any name. |
| Dates that pandas stored as timestamps gave every row hour 0. The same table as CSV then had "other features". | Midnight was an exact time. | A file whose first chunk has only midnights is refused if the hour would come from them, with the options for both readings. A first version judged every chunk, and named only one reading, which blocked dispute files after an upgrade. |
| `YYYYDDDhhmmss` was read as Unix milliseconds in 2034. | It is not among the layouts that are compared. | Digits that are all over a year ahead need `--time-digits unix`, whatever their layout. |

Midnights are not read as dates without the option, because one row with another time would then change how all others
are read, which the privacy proof excludes.
