# A retired field's sums were released after its start time

**Found by** an independent tester. From releases 5 to 45 s after the start time, a neighbor named 5 and 7 of 12 secret values among 900.

**Cause.** The retirement replaced the values of later rows only. The open windows and group sums kept the earlier ones, and a window can last days.
The same held for a column that became local.

**Fix.** The mechanism notes on which fields its open sums may depend, and stores that with them. Once one is withheld, it discards all of them, also at a later start.
Discarding only the field's own windows would not do: a row's gradient in every window depends on all its values, through its score.
A checkpoint of 0.6.0 has no such note, so its sums are discarded if the member withholds [any field](upgrade-from-0-6-0.md).

**Cost.** A retirement or a new local column loses the open sums once. `discarded_row_count` counts their rows.

**Test.** `tests/core/test_withheld_fields.py::test_no_open_sum_depends_on_a_field_once_it_is_withheld`.
