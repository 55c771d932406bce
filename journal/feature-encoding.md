# Encoding rows: a library parser, a native mapper, and short steps

## Problem

A learner has about 150 us to parse and encode a 300-row request with cold caches, must ingest
400,000 rows/s in each body format, and must not hold its event loop for more than about 2 ms. An
early estimate put NumPy hashing alone at 470 us, and a 10,000-row body at 21 ms (JSON) and
44 ms (CSV) in one piece.

All timings are from a shared 32-core EPYC machine whose load average ranged from 8 to over 100. The
same code varied by up to a factor of two, so only large differences count. Before and after figures
are from consecutive runs, not alternated ones. Current figures are in `docs/reference/throughput.md`.

## One statement of the spelling rules

Members must agree on `5411`, `"05411"` and `"Café"`, and the rules (Unicode, currency, grouping)
are too long for C. So C handles only plain spellings and calls Python for anything else. A property
test compares it with a twin that sends every value through the Python rules.

A cache from text to code was considered instead of hashing in C, and not built: merchant ids have a
long tail, and the cache would keep raw values in memory.

The default bucket edges are literals, because `geomspace` gave 49.99999999999999 for 50 and another
libm need not. Rounding them to three decimals was wrong at first: 5.5603 became 5.56, which moved 96
of 500,000 amounts to another bucket. Three edges are rounded up instead.

## Changes, each with its own gain

| Change | Before | After |
| --- | --- | --- |
| NumPy columns through the native mapper | | 83 ns per row |
| msgspec into structs, then the mapper (300 rows, warm) | | Columns 209 us, rows 497 us |
| Skip nested commas in the JSON scan | 13% of the profile | Lost in the noise |
| Locate CSV cells natively (300 rows, best of 15) | 412 us | 164 us |
| One native pass for plain JSON (300 rows, cold) | Columns 562 us, rows 958 us | 119 us, 219 us |
| That pass on each chunk of a large array of rows (rows per CPU second, daemon) | 472,000 | 715,000 |
| `$` amounts and `FALSE` labels in C (10,000-row CSV, daemon) | 85,000, with `$` only | 834,000 |
| Find the currency sign with `search`, not a `sub` template (10,000 rows, four formatted columns; includes `$` in C) | 227 ms | 91 ms |
| Steps that shrink (longest step, formatted values) | 17 to 31 ms | 1.4 to 1.6 ms |

**Wrong guess: msgspec would meet the budget.** Creating and freeing a Python object per value cost
more than the whole budget. It remains the general path, which gives the error messages, and is the
oracle for the native one. Cold, JSON columns now meet 150 us; JSON rows (219 us) and CSV (466 us) do
not. The Python client sends whichever form it is given, so columns are the cheap choice.

**msgspec accepts duplicate keys**, and `{"is_fraud": 0, "is_fraud": 1}` must be an error. It also
cannot stop in the middle of an array. One small scan finds both split points and duplicates. It
rejects bare `NaN`, which Python's `json` writes, with only a byte offset, so a failed chunk is
parsed again by `json` to name the row and column.

**Wrong guess: a fixed chunk size bounds a step.** It did on the standard workload, where every
value is plain. With currency signs and accented names, a step took up to 31 ms. The step size now
halves whenever a step needs more than 128 callbacks.

## One pass for CSV, and no branch per digit

With 300-row batches, CSV reached 243,000 durable rows/s and JSON rows 357,000. CSV built a text
stream, a header and a list of lines for each request. The JSON pass mispredicted the end of most
numbers, and scanned every key twice.

These are encoding times for 300 rows, in microseconds. The two versions ran alternately on one
core, three times, on 64 distinct bodies of seed 6. Each cell has the median and the worst run.

| Body | Change that acts on it | Warm, before | Warm, after | Cold, before | Cold, after |
| --- | --- | --- | --- | --- | --- |
| JSON columns | Up to 7 digits read as one word; a loop for integer codes; buckets by vector comparison; one mapping loop per kind of field | 63, 64 | 38, 40 | 106, 125 | 80, 83 |
| JSON rows | Those, and keys compared as raw bytes with the first row's | 95, 170 | 56, 58 | 131, 140 | 90, 90 |
| CSV | The same single pass, with the header's layout cached | 144, 152 | 43, 43 | 400, 426 | 99, 133 |
| CSV with `$1,234.50` and `TRUE` | And groups of digits and true labels in C | 169, 174 | 46, 46 | 470, 474 | 96, 127 |
| CSV with `"12,50 €"` | Currency signs in C; the decimal mark from a lazy sample | 3,020, 3,040 | 220, 227 | 3,500, 4,270 | 558, 616 |

The four changes for JSON columns were not timed apart. Half of its cold time is fixed: one row
takes 38 us cold and 3 us warm, because the interpreter's code and objects come from memory.

**A one-pass encoder is as slow as its rarest value.** After CSV got its pass, the `$` body gained
nothing: 0.3% of the labels were `TRUE`, which only Python knew, so most bodies were parsed twice.

**A larger single pass was built and cut back.** With a limit of 768 KiB, 10,000 rows of JSON columns
reached 2,190,000 durable rows/s, but in one step of 1.9 ms. A late round shows load to the neighbors,
so the limit is 384 KiB. Larger column bodies go through msgspec, at three times the cost per row.

The differential test found that the new pass accepted a header that lacked a required column, if no
row followed. The test's oracle had also used the pass under test for arrays of rows; it no longer
does. The tests of the encoder pass under AddressSanitizer and UndefinedBehaviorSanitizer.

`Scorer.score` on dicts now selects values with one `itemgetter`: 144 us for 300 rows, against 478 on
the general path. The four native modules became one.

## CSV parsers

Parsing alone, 300 rows, from `experiments/feature-encoding/csv_parsers.py`:

| Option | us | Why not |
| --- | --- | --- |
| `csv` module | 165 | Kept for irregular lines and for files. With encoding, the daemon reached 236,000 rows per CPU second. |
| `str.split` | 169 | No faster, and no quoting |
| `np.loadtxt`, floats | 178 | No text |
| `np.loadtxt`, objects | 191 | No faster |
| `np.loadtxt`, 24-byte strings | 89 | Truncates long values silently |
| Native cell offsets, **including** encoding | 111 | Chosen |

## Ambiguous numbers

`1,234` is 1234 or 1.234, and a wrong guess moves an amount by about twelve buckets with no error. The
first two rows that fit only one convention fix it for the input; until then the value is refused. A
semicolon separator removes the presumption that `1.234` is a fraction.

Samples saved again in over 100 ways, as spreadsheets and people do, exposed silent differences,
now fixed: a trailing period and NUL padding made new categories, and inference took dates with month
names or serial numbers as features.

## No row decides how another is read

Release 0.1.0 took the decimal mark from a majority vote over the first 200 cells with a point or
comma. If no other cell showed the mark, one `2,50` turned every `1.234` into 1234, so two inputs that
differ in one row gave streams that differ in many. The privacy proof assumes one.

| Option | Result |
| --- | --- |
| State the leak in the docs | Done first; it left the default unsafe. |
| Read each cell alone, with `1.234` decided by the separator | Least code, not built: semicolon files exist with both marks, so one kind would be silently wrong. |
| Read each cell alone, and refuse `1.234` and `1,234` | Not built: it refuses every export with grouped integers or three decimals. |
| One row fixes the mark, and any contradiction refuses the input | Not built: one `2,50` still overrides the default of a comma-separated file, and one typo defeats `--rejects`. |
| A vote with a margin of 10 | Not built: after 9 points, a run of commas wins, and after 10 it does not. |
| The first two rows that show a mark must agree; one alone may change no other row | Chosen. Between any two readings of a row lies an input that is refused. |

The vote remains only in `meshwell data infer`, whose result is not private. Chunks of a file now
count rows instead of lines, because one row with line breaks could push both deciding rows out of
the first chunk.

**The row width had the same defect.** A first row with a trailing separator made all other rows
malformed, and `--rejects` dropped them. It now follows the same rule of two rows. A first draft let
any row fill the header's unnamed last columns, which would have accepted a file with trailing
separators and an unquoted decimal comma in every row. The separator comes from the header, the
encoding is stated, dates are not parsed, and a JSON Lines key that one row adds is missing in the
others either way, so those needed no change.

`tests/features/test_neighboring_files.py` removes each row of 200 seeded inputs in turn. It fails on
the previous code for CSV bodies and files.

Encoding times for 300 rows of five columns, warm, in microseconds. The versions ran alternately
three times; each cell has the range of the three medians.

| CSV body | Before | After |
| --- | --- | --- |
| Plain | 39 to 40 | 40 to 41 |
| Semicolons, decimal commas | 213 to 216 | 163 to 168 |
| Semicolons, only integers | 124 to 125 | 126 to 131 |
| The same, with text such as `shop12.com` in every row | 136 to 138 | 1,171 to 1,199 |

In the last body no row fixes the mark, so Python inspects every row, in steps. It took 5,700 us
before categories with a letter were skipped.

## Rows that were lost without an error

An independent check saved samples of 1, 2, 12 and 4,500 rows in 33 ways each, and sent them to a running
learner through the API and `meshwell ingest`. Of those 132 inputs, 14 were acknowledged with fewer rows
than they had. Both causes now refuse the input, and the other 118 results did not change.

| Cause | Rule | Not chosen |
| --- | --- | --- |
| Two stray quotation marks in one column, such as ditto marks, or `"rush` and a later `12"`, are valid CSV. The rows between them became one cell, so one row could also remove many others. | A record whose first and last lines both have the delimiters of a whole row | Refusing every line break blocks addresses and notes. Rejecting only that record lets `--rejects` drop the rows inside it. |
| Up to 30 rows above the header were skipped as titles, as after sorting a small sheet with its header. | A title line of the header's width, over half filled, with more numbers than the header | Width alone refuses the titles that spreadsheets pad with delimiters, and a second header of descriptions. |

Both rules are heuristics, and can refuse a valid input: a line of totals above the header, or a
multi-line note with many commas in a narrow file. The error names the line.

## Left as it is

- A row that an unquoted delimiter has shifted is accepted if its last column is empty and all rows are
  like it. Its bytes are those of a valid row with a trailing delimiter.
- A header name with a line break can hide the columns before it, which are then reported as absent.
- A currency code, an accounting negative or text outside ASCII costs several microseconds in Python.
- A CSV body with semicolons or decimal commas takes the general path.
- The default specification has no spare parameter for a missing number, so one shares the first
  bucket. Declared numeric fields get their own.
- Text in a small field can collide. `meshwell data check` shows it; a declared vocabulary would
  remove it.
