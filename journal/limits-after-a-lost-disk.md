# What a learner cannot know after its disk goes back

Reviewers of the proof found that a lost disk with a second fault shares a row twice, or lowers the recorded spend.

## Fixed: a delay that is raised with the loss

A start skipped the rows that were due under its own delay. With a longer one, rows that a lost process had shared were not yet due.
A known loss was safe, because of its fence, but an undetected image was not.

The image still has the earlier delays. A start now skips what was due under those, and the ledger keeps them until the watermarks
are reserved beyond that. The cost: raising a delay after an outage no longer recovers the rows that fell due in it. Test:
`test_delay_that_is_raised_with_an_old_image_repeats_no_row`.

An independent tester of this fix found that an image from before the first neighbor was not covered. Its ledger has no fence, and the
code assumed one at the new start, although [that fence is now dated back](fence-time.md). Test:
`test_image_from_before_the_first_neighbor_keeps_its_delay`.

## Fixed: a lost row that returns as another kind

A labelled row includes its report. After an image that nothing revealed, a report for the lost row's id was shared too.

| Option | Verdict |
| --- | --- |
| Keep every downtime for 60 days, and fence the reports about it | Reasoned only. With later instants, a lost process can have shared labelled rows up to 26 hours older than the image, so each crash would fence a day of reports. |
| Require the transaction's claim in the id memory | It expires after 7 days, and reports come for 60. |
| Require a stored transaction | The join does that by itself. 8 of 12 orders of resent rows still leaked, because a late transaction is stored too. |
| Also store whether the transaction came after another process's instant, and fence its reports then (chosen) | None of the 12 leaks. It costs one byte per stored row, and the reports of transactions that were not shared either. |

That flag first compared only the transaction's time with the process's start. Testers showed both errors: a `local_only` copy, which claims nothing,
admitted the report, and a pause fenced the reports of a backlog that was shared. It now says whether the transaction claimed its id with an instant ahead.

The reverse needs a report that enters before its transaction, and a labelled row can also return as a transaction with a longer delay.

| Option | Verdict |
| --- | --- |
| Add the difference of the delays to the report's time | Built first. It missed a report dated before its transaction. Worse, the instant then depended on the labelled delay, so raising that gave a lost report a second one. |
| Add it only to a report that is not yet late | Reasoned only. With a nightly feed and live reports, every crash would make the reports late that wait for their transactions. |
| The shorter delay for both kinds | Rows that arrive within their configured delay could be late. |
| The longer delay for both kinds, at least that for reports, and a report's time at least its transaction's (chosen) | No instant depends on another kind's setting, and no row is lost. Live reports beside a nightly feed are shared up to 5 days later. |

A member with `has_late_reports = false` shares no report without its transaction either. Test: `tests/core/test_changed_kinds.py`.

## Fixed with a marker outside the image: a lower spend, and a lowered delay

`start_marker_path` can name a volume that no image includes. The marker already had the spend. It also had the delays, but
no start compared them. One that is shorter than the disk's, or a watermark that only a shorter one explains, now makes the
loss a known one. The marker is written before any row enters under the new delay. Test: `tests/core/test_external_marker.py`.

## Open

[One honest neighbor](ledger-summaries.md) now reveals an image. The limits below remain if none does, and the first two in any case.
`tests/core/test_open_sharing_bugs.py` and `test_changed_kinds.py` show each of these.

In each pair of runs, the learner has the same disk, settings, clocks and input. It also receives the same frames, because in the
threat model the other members choose them, and can replay those of the other run.

| Limit | Run A | Run B | What A needs | Why B cannot accept that |
| --- | --- | --- | --- | --- |
| A lost id returns with a new time | The lost disk shared the id. | It shared another id, or this is a first start. | Share no row of an unknown id. | Every new row is one, so nobody would ever share. |
| Two copies that never meet | A copy shares the row with the same neighbors, who conceal it. | There is no copy. | Share no row. | The same. |
| An image takes back the ledger and the marker | After the image, a process ran under a higher cap, or the cap was lowered. | The machine was off. | Record a spend above every cap, or obey a cap below every spend. | Each restart would exhaust the member for good. |

No answer serves both runs. Refusing serves A, but B is every ordinary start. Honest neighbors cannot store the ids either, because
whatever they receive must be almost independent of any one row.

These need an image that neither a marker nor a neighbor reveals. They have an answer that is safe in both runs, so they are open bugs, not
impossibilities. No answer is built, because run B is again an ordinary crash.

| Limit | The safe answer | Its cost |
| --- | --- | --- |
| A lost process had a shorter delay than both the image and the present settings, or a resent report is spread over a longer delay. | At every start, skip one delay of rows. | Days of reports per crash |
| | Lower a delay by at most `r` seconds per second, and skip `1 + r` times each downtime. | With `r` = 1, twice the skipped rows, and 5 days to lower a nightly delay. Lowering would then skip no row, but every ordinary crash would skip more. |
| | Apply a lowered delay only after a notice period, and skip one delay of rows after a longer downtime. | Nothing for a short downtime, and at most twice the rows for a long one. It needs the pending delay and its time in the ledger. |
| A lost labelled row returns as a report, whose transaction is on a second restored disk, or came before the first neighbor while the own clock was behind. | Keep each skipped range for 60 days, and fence a report whose transaction's instant is in one, also when it falls due. | The instant in each stored and waiting row, and a list without a bound |
| A lost labelled row from before the upgrade that added the store returns as a report with features. | Share no report without its transaction. | Up to 60 days of frauds, whose transactions were shared |
