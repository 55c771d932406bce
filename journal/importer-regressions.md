# Regressions of the importer's fixes

**Found by** an independent tester, by comparing with 0.6.0. The tests are in `tests/importer`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Footers such as `Page 1` were invalid rows. | Any lone cell below an id column could be an id. | In a line without the header's delimiters, it needs the punctuation of the first row's id. | `test_dispute_layouts.py` |
| A summary above the header was a second header. | Two known names sufficed. | The line needs the id column, or most of the header's known names. | The same |
| A fee or a case number was a time of day. | `1001` can be 10:01. | Beside a report's date, plain numbers need a column name for a time. | The same |
| The surname Won and a due date were outcomes. | Every unread column was searched. | Columns of personal names are skipped. A date counts only under a name such as `Withdrawn`. | The same |
| Two monthly billing runs were a repetition. | A window of whole rows has no time. | Within a batch, the minute must repeat. Between batches, a partial window nearby must repeat its day. The history's format is unchanged. | `test_appended_overlaps.py` |
| A rerun that added `card_id` sent nothing, so `forget --card` missed the rows. | A block's digest omitted the cards. | It covers whether each row has a card, and one bit of its hash. The whole hash would outlive `forget`. | `test_label_corrections.py` |

**Cost.** A rerun with other cards states its labels again. A footer that is padded with delimiters is still refused.

## Open

Both have a strict xfail in `test_label_corrections.py`.

- **A plain rerun does not restore transactions that damage has lost.** The block's cursor outlives them. Sending the
  skipped rows without labels was considered, but not built: a row whose id has expired would count again, as legitimate.
  The messages now name `--producer-id resend-NAME`. Undoing the blocks would revert corrections at every rerun.
- **The first rerun of a file that 0.6.0 ingested states its labels again.** That release left no cursor, and a file of
  corrections also consists of known ids. `ingest` now prints the number of such labels.
