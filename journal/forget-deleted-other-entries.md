# A large erasure deleted the model history of other rows

**Found by** an independent tester.

**Symptom.** Erasing 20,000 rows deleted 61 of 100 entries of `models.sqlite` that had scored none of them. Erasing 5,000 deleted none.

**Cause.** An entry stays if it has 16 values of one field beside those of the erased rows. Those were the values of *all* erased rows,
and many rows have every common value.

| Option | Verdict |
| --- | --- |
| Discount no value | An entry of one card's 30 rows stays, and lists that card's merchants. |
| Discount only the rows whose indexes the entry has completely | Kept, but it cannot suffice: enough rows explain any entry. |
| Compare windows of 1,000 erased rows | Tried. It still deleted 2 of the test's 40 entries, because each window is another chance. |
| Store a digest of each scored row in its entry | Exact, but it would reveal which values belong to one row. |
| Discount one card's rows at a time | Chosen. |

**Fix.** The eraser groups the erased rows by their card in the card history. An erasure of at most 1,000 rows is one group, because
an operator may pass one card's rows by id. More rows of unknown cards discount nothing. A known card's rows always do: an independent tester found that the same limit for a card left the entries of one with 1,200 rows. An entry with under 16 values of every field is deleted as before.

**Cost.** An entry with 16 or more values of one field now stays if it has only rows of several cards of an erasure of over 1,000 rows.
It cannot be told from an entry of other rows. Erasing one card with tens of thousands of rows still deletes other rows' entries, since privacy comes first. The limit is a judgement, like the 16.

**Test.** `test_large_erasure_keeps_the_model_history_of_other_rows` in `tests/operations/test_forget.py`. It first passed without the fix,
because the benchmark's features include the card, which the defaults do not.
