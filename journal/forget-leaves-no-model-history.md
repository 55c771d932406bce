# `forget` left a row's features in the model history

**Found by** an independent tester.

**Symptom.** Of most models, `models.sqlite` has only the parameters that scores have read. If a model scored one row,
the indexes of those parameters are that row's encoded features. They outlived `forget`.

**Cause.** The entries have no id, so the command skipped the file.

**Fix.** The eraser collects the parameter indexes of every erased row, from each store. Before the commit,
`ModelHistory.erase_rows` deletes each incomplete entry that has all indexes of one such row. `VACUUM INTO` then replaces
the file, because free pages keep deleted records.

**Options.** Deleting all incomplete entries would also cover rows that were only scored. It would end the reproduction
of nearly all scores for one erased card, and those entries cannot be replaced. Deleting only entries of exactly one row
would keep the entries of two rows, which reveal almost as much.

**Cost.** One copy of the file. The other scores of a deleted entry cannot be reproduced.

**Test.** `test_model_history_keeps_no_erased_features` in `tests/operations/test_forget.py`.

**Two regressions,** which another independent tester found:

- An entry of 450 rows has all indexes of almost any ordinary row. Erasing one card that was never scored left 15 of 60
  requests reproducible. Now an entry stays if one of its fields has 16 or more indexes, because it then mixes at least
  16 rows. The number is a judgement, not a privacy bound: such an entry still shows that some row had a rare value.
  Padding an entry would need parameters that were not stored. The test above has such an entry.
- One damaged page of the file made every `forget` fail before its commit. Now the other stores are erased, and each run
  exits with status 1 until the file is deleted. A full disk still fails before the commit, so that a rerun finds the
  rows. Test: `test_damaged_model_history_does_not_prevent_the_erasure`.

**What remains.**

- A row that was scored but never stored with those features. Nothing links its entry to an id or a card.
- The `file-` producer ids in ledgers of 0.4.0. Every later audit anchor is a hash over that record. Removing the id
  makes the published anchors fail. Keeping the record's hash in its place keeps them valid, but that is again a hash of
  the row, which someone with the row can confirm. So no edit both keeps the anchors and removes the hash.
- A row that is dated over a day ahead is stored without its card, so `--card` misses it. A strict xfail shows it.

A third tester found two more holes. An entry of only the erased card's 30 rows counted as mixed, so only other rows' indexes count now; an erasure of thousands of cards
therefore deletes more entries. SQLite reports a failed read as damage, after which a repeated command succeeded and kept the features. A marker file now keeps the failure.
Tests: `test_model_history_keeps_no_erased_features` and `test_repeated_erasure_fails_after_a_failed_read_of_the_model_history`.
