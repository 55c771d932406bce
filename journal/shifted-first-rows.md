# Two shifted rows set the width of a file

**Found by** the developer of the importer, while checking a documented limit.

**Symptom.** The first two rows had an unquoted decimal comma and an empty last column. They passed for rows with a
trailing separator. With `--rejects`, the shifted rows were ingested, and the intact ones rejected.

**Cause.** Trailing separators count only if every row has them, but only two rows were examined.

**Fix.** If the first two rows are wider than the header, the file is refused if over three or over 1% of its first block's rows are narrower.
A first version refused it for one such row, which a tester met in valid files, where the block's end cut a quoted cell.
As before, no row changes how another is read. If every row is shifted, the bytes are
[those of a valid file](indistinguishable-inputs.md).

**Test.** `test_shifted_first_rows_do_not_outvote_intact_ones`.
