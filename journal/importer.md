# Reading files outside the daemon, on Arrow

## Problem

0.2.0 read files with two CSV parsers inside `features`, and printed or stored card numbers. The first
importer on pyarrow was correct on most files, but `data check` of Parquet was slower than in 0.2.0, and
JSON Lines took twice as long. Polars and DuckDB were not measured: pyarrow was already needed for
Parquet, and reports each row of the wrong width without failing its block.

## Speed

The profile showed that parsing was under a tenth of the time. Each column was dictionary-encoded and
validated, then expanded to a Python list, encoded again, and put in a set for the distinct count. Now a
column stays as (indexes, distinct cells, distinct codes), and lists exist only for the batch being
sent. Plain ISO 8601 times go through the native kernel, and only the others through Arrow's regular
expressions. These two changes were timed together; the profile gave times 14% of the old total.

CPU seconds of the command, and its peak resident MB. Files are `data sample` rows with 19 columns.
0.2.0 and the new code ran alternately three times, the first importer once, on a shared 32-core
machine. pandas was hidden, because pyarrow imports it if it is installed, which adds about 0.4 s.

| Command, input | 0.2.0 | First importer | Now |
| --- | --- | --- | --- |
| check, 1,000 rows, CSV | 0.6 to 0.7; 51 | 0.9; 127 | 0.9 to 1.0; 121 |
| check, 1,000 rows, Parquet | 0.7 to 0.8; 108 | 1.2; 123 | 0.6 to 1.0; 117 |
| ingest, 1,000 rows, CSV | 0.7 to 0.8; 59 | 1.3; 131 | 1.3 to 1.4; 131 |
| ingest, 1,000 rows, Parquet | 0.8 to 0.9; 115 | 1.3; 128 | 1.1 to 1.3; 127 |
| check, 5 million, CSV | 40 to 49; 65 | 32; 307 | 15 to 17; 230 |
| check, 5 million, Parquet | 22 to 24; 274 | 26; 322 | 14 to 18; 249 |
| ingest, 5 million, CSV | 71 to 78; 76 | 39; 299 | 25 to 27; 301 |
| ingest, 5 million, Parquet | 51 to 54; 289 | 36; 270 | 26; 263 |
| check, 500,000, JSON Lines | 6.3 to 7.8; 65 | 15; 175 | 7.7 to 10; 157 |

A small file pays for importing pyarrow and httpx. A large ingest took 49 to 57 s of wall time, against
50 to 74 s, because the learner's id lookups (43 to 46 s of CPU) had become the limit.

What failed:

- For JSON Lines, building each column with `map(dict.get, rows)` showed no gain. One flat list, one
  `pa.array` call and a `take` per column did. Arrow's own reader fails a whole block for one bad line.
- Arrow's system allocator saved 21 of 234 MB, which did not justify a process-wide setting.

## The encoder

Microseconds, best of 1,800 samples in three alternating runs, without ids. The changes were a direct
index for dense code lists, a mask in place of a multiplication in the bucket search, no second pass
over absent columns, and one evaluation of each reserved word in place of three. They were not timed
separately.

| | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| 300 rows, JSON columns | 34 | 62 | 53 |
| 300 rows, JSON rows | 67 | 151 | 85 |
| 300 rows, CSV | 42 | 116 | 103 |
| One row | 3.0 | 13.5 | 8.7 |
| Construction, ms | 0.9 | 26 to 29 | 8 to 13 |

Load changed timings by up to 1.6 times, and other runs gave 25 and 50 for 0.2.0's JSON and 94 for the
151. So a body gained about a tenth and still costs about twice 0.2.0. No line takes over a fifth of the
scan, and the rest is 2% of a round's budget, which does not pay for a second, specialized parser.

## Cardholder identity

Checking names and value patterns in the first chunk missed opaque tokens, numbers further down, and,
in `ingest`, every alliance that already had a cardholder feature.

| Option | Result |
| --- | --- |
| Refuse a large field with a neutral name in `alliance build` | Rejected: hashed fields are oversized on purpose |
| Refuse over 100 distinct values in a field of over 100 parameters | Chosen. The limit is a judgment. A specification cannot be renamed, so `--anonymous-column` overrides it |
| Look for a card number anywhere inside a feature's values | Rejected: long decimal fractions pass the check digit by chance. Only the rejects file does this, where a false match costs one cell |

Chunks before the refused one are already ingested. Tokens under a merchant's column name, and rows
sent through the API, are not detected.

## Defaults

- A specification file without `version` silently had the version 1 rules. It now has version 2.
  Alliance files, and specifications that 0.2.0 printed, state their version.
- `5,411` in an integer column has one valid reading and is accepted. `5,000` has two and is refused.
- `"2,50"` in a comma-separated body stays refused. Accepting it would let `1.234` in the same body be
  read as a fraction, because the daemon infers nothing from other rows.

## Size

The aim was 1,900 lines for `importer` and 1,600 for `features`; they have about 2,770 and 2,090. The
duplicates (title and quotation checks, a date pattern, implied decimals, a second normalization
interface) were about as large as the checks that were added. The rest is documented behaviour. The
largest candidates are the cursor and history for files without ids (about 350 lines) and titles,
totals and delimiters in CSV bodies. Both stay: without the first, a rolling export without ids would
silently train the local model twice, and the second was documented in 0.2.0.

[Later work on speed](file-speed.md) replaced the dictionaries of cells.
