# A rounded merchant id became another merchant

An independent tester of the importer wrote 12345678901234567 as a float does,
`1.2345678901234568e+16`. It was accepted, with another parameter.

The check counted the written digits, and a float64 prints 17 of them, of which the last is rounded.
It also required `e+` and at least 12 digits. So Java's `1.2345678901234568E16`,
`12345678901234568.0`, `1.23457e+08` and a float32 Parquet column of 9-digit ids passed too, in files
and in requests.

From 2^53 on, a category with an exponent is now refused, as is the value of a float64 with a decimal
mark. From a million on, so is one whose digits do not reach the units. This also refuses an exact
`1e+06`, which cannot be told from a rounded 1000001. No accepted value has a new parameter.

`tests/features/test_rounded_categories.py` writes random ids of 1 to 24 digits in six notations.
Five of them, and the float32 column, fail without the fix.
