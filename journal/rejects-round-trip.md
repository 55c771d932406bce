# A corrected rejects file was misread or refused

An independent tester of the importer corrected rejects files and ingested them with the same options,
as the manual says. The last two rows were found while writing the test.

| Input | What happened | Fix |
| --- | --- | --- |
| `--encoding cp1252` | The file was UTF-8, so `CAFÉ` silently became another merchant. | It has the input's encoding. A UTF-8 byte order mark overrides the option, which also reads earlier rejects files. |
| `--column event_time=DATE+TIME` | Refused: it had the joined time, and no time column. | It has both columns, as the input does. |
| `--format jsonl` or `parquet` | Refused, because it is CSV. | A file that starts with `reject_line` is CSV. |
| A date order that other rows showed | Refused as ambiguous. | The header records it. |
| A decimal comma that other rows showed | `1.234` silently became a fraction. | The header records it, if a cell depends on it. |
| JSON Lines with a new key in a later chunk | Earlier rows had too few cells. | Rows are padded. |
| JSON Lines that omit a null in every row (a later tester) | Refused: the column was absent. | It has an empty column. |

The common cause: the file was written in one fixed form, and what the reader had inferred was lost.
The inferred values are in a column's name, so that no row decides how another is read. Rewriting the
valid cells in ISO form was not built, because users correct a cell in their own notation.

`tests/importer/test_rejects_round_trip.py` compares the corrected rejects with the corrected input.
