# The client sent other values than a column had

**Found by** an independent tester of the clients.

**Symptoms.** A null in an Arrow dictionary column became another row's value. A float32 column of merchant ids
was sent rounded.

**Causes.** `convert_column` looked for nulls as NaN in the NumPy conversion, where Arrow fills in a dictionary
value. The client checked for rounding only in ids and times, and not in rows.

**Fix.** A column of another library is always read through that library's own values. The client does not know
which columns are categories, so it refuses a narrow float beyond its exact integers anywhere. The encoder had the
same gap for a float32 category in a row, and refuses it too.

**Cost.** Numeric pandas, Arrow and Polars columns pass through Python objects. A float32 amount from 2^24 on must
be sent as float64.

**Test.** `test_dictionary_column_keeps_its_nulls` and `test_rounded_float32_is_refused_in_any_layout`.
