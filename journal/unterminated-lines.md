# Half a line was stored

## How it showed

Independent testers of the importer ran `ingest` on a file whose writer had flushed part of a line.
The amount 2500.00 was stored as 2, and each later run exited with 1, because that id now had other
features. It took a writer of another account, or one that had closed the file between writes. If
the file ended inside a character, it was refused as not UTF-8, with the advice to read it as cp1252.

## Cause

The importer guessed whether the writer had finished: from a second without growth, and from the
open files of the processes that it could see. It also decoded the last bytes before it asked.

## Fix

The guess is gone. A finished file without a final line break can have the same bytes, times and
open descriptors as a truncated one, so no better guess exists. The line is read if no continuation
could change its row. Otherwise it waits, with a warning that names it and `--complete`. An
incomplete character counts as part of such a line.

A threshold on the file's age was considered and not built: a writer that died leaves an old file.
The exit status stays 0, because reading a growing file is a documented use.

## Cost

A finished CSV file without a final line break, whose last column is a feature or an id, needs
`--complete` for its last row. The wait of one second and the scan of all processes are gone.

## Test

`tests/importer/test_unterminated_lines.py` truncates the last line at every byte, with each column
last, in three formats and two encodings. It replaces two tests of the removed guess.
