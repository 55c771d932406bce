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

## Open

[One honest neighbor](ledger-summaries.md) now reveals an image. The limits below remain if none does, and the first two in any case.
`tests/core/test_open_sharing_bugs.py` shows each of these.

In each pair of runs, the learner has the same disk, settings, clocks and input. It also receives the same frames, because in the
threat model the other members choose them, and can replay those of the other run.

| Limit | Run A | Run B | What A needs | Why B cannot accept that |
| --- | --- | --- | --- | --- |
| A lost id returns with a new time | The lost disk shared the id. | It shared another id, or this is a first start. | Share no row of an unknown id. | Every new row is one, so nobody would ever share. |
| Two copies that never meet | A copy shares the row with the same neighbors, who conceal it. | There is no copy. | Share no row. | The same. |
| An image takes back the ledger and the marker | After the image, a process ran under a higher cap, or the cap was lowered. | The machine was off. | Record a spend above every cap, or obey a cap below every spend. | Each restart would exhaust the member for good. |

No answer serves both runs. Refusing serves A, but B is every ordinary start. Honest neighbors cannot store the ids either, because
whatever they receive must be almost independent of any one row.

Two more need an image that no neighbor reveals, and do have an answer that is safe in both runs. They are open bugs, not impossibilities. Neither answer is built, because run B is again an
ordinary crash, in which the answer would break the limits on skipped and fenced rows.

| Limit | The safe answer |
| --- | --- |
| A lost process had a shorter delay than both the image and the present settings, or a resent report is spread over a longer delay. | At every start, skip one delay of rows, which is days of reports. |
| A lost labelled row returns as a transaction or report, or the reverse. | After every downtime, fence all later rows and reports about the transactions that fell due in it. |
