# Four layouts were misread without a message

An independent tester of the importer found them. Each is now refused with its cause. No reader was
built for them.

| Layout | What happened | Cause | Refused if |
| --- | --- | --- | --- |
| Purchases are negative | All became refunds. | Nothing checked the sign convention. | A chunk has at least 3 negative amounts and fewer positive ones, and over a fifth of all so far are negative. |
| A debit/credit column | Refunds became purchases. | Unread columns were ignored. | It marks a positive amount as a credit, and its name or a majority of debits suggests a sign. |
| An AM/PM column | Afternoons became mornings. | The same | It would change an hour. |
| A second header in another case and order | With `--rejects`, the rows below it were read under the first header. | Headers were compared by exact spelling. | An invalid row has most of the header's names, in another order. |

A file of refunds alone is valid, and a column `Type` can mean the card's type. `--signed-amounts`
states either. Two negative purchases alone still pass, because a file of two refunds has the same
bytes.

A first version took any column with mostly C and D for signs. A second tester showed that it refused
a status of C for cleared. A third showed that signs were counted per chunk, so a file that was sorted by
transaction type was refused at its refunds. A fourth showed that a majority of the whole file misses a change of the convention. A fifth of the rows is a compromise:
below it, such a change has the bytes of sorted refunds.

A fifth found that an AM/PM column passed beside times with dots, or with the letters A and P. Those letters count only under a name
such as `AM/PM`, because a status column has them too. A sixth showed that the column still passes beside 14 digits or a zone, where
it may describe a local time, and that a status column named `A/P` is refused.

The same tester's `Txn Tm`, in digits, is not joined with `Txn Date`, so those rows have dates alone. Joining that pair was undone: it changed the
hours of files that 0.4.0 had ingested, so their disputes were refused, and it took a column of codes named `TM` for a time.

The tests are `tests/importer/test_layout_refusals.py` and, for AM/PM, `test_ambiguous_times.py`.

## Refusals replaced the thresholds

Each threshold above left inputs that were misread. Where the bytes allow two readings, the file is now refused, and the message names
the option that states the answer.

| Layout | Deleted | Refused if | Option |
| --- | --- | --- | --- |
| Negative amounts | The count of 3, the majority and the fifth | Any is not marked by `CR` or a debit/credit column | `--signed-amounts` |
| Rows wider than the header | The count and share of narrower rows | The first rows are | `--trailing-delimiters` |
| An AM/PM column | The patterns of names and of unzoned hours | It would change an hour as parsed. For A and P: unless an hour of 0 or over 12 has occurred. | `--ignore-column` |
| Dates beside `Txn Tm` | The warning, which knew only colons | An unread column can be times of day in the first 100 rows | `--column event_time=DATE+TIME`, or `DATE+` |
| A JSON line that omits a feature | The test on the first rows' keys | That line has an unread key | `--column`, or `--ignore-column` |

**Cost.** Nearly every real export has refunds, so it needs `--signed-amounts` once. A file whose convention changes under that option is
still misread, because the statement is then false.

**Wrong at first.** Unix times matched the pattern of a date alone, and the merchant category 5411 passed for 00:54:11. At least one value
must now have an hour.
