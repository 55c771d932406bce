# An overlap without ids counted twice after the export changed a column

**Found by** an independent tester of upgrades. It remained after the [first fix](repeated-rows.md), which needed the
old values in the new file.

**Symptom.** A rolling export emptied `mcc` between two nights. Its 200 repeated rows were ingested again.

**Cause.** Each digest of the history covered every feature.

**Fix.** The feature columns form three groups, and the history also keeps the windows that omit one group, with
its crosses. A change of any one column leaves one kind intact. These windows also cover their first day, so that
next month's recurring payments with other amounts are new. A first version had the minute, and a tester showed that it missed a
corrected time zone. A lookup now includes the adjacent days.

**Not used.** Windows of times alone miss files without times, and match any two feeds with a regular
interval. One kind of window per column would multiply the history by the number of columns.

**Cost.** The history has four windows where it had one. Without ids, a file without times or of an adjacent day is now refused until
`--allow-overlap` is passed if 24 or more rows repeat another's in order, apart from one group. Rows that an earlier
release recorded have no such windows, and its digests cannot be converted.

**Test.** `tests/importer/test_changed_exports.py`; 8 of its 9 cases fail without the fix.

## A column that is no longer blanked

Another tester of upgrades dropped `--column txn_count_1h=` after the upgrade, as the changelog allows, and 2,000 repeated
rows counted twice. The history of 0.4.0 has no partial windows, and the earlier readings included only the opposite change.
They now include blank velocity columns. `test_overlap_is_refused_once_a_velocity_column_is_no_longer_blanked` shows it.
