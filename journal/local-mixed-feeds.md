# Frauds were compared with the wrong transactions

An independent tester of local scores found these on real learners, without a fault. The exceptions are the first, from our own
probe, and the last, from a tester of upgrades. A level is the mean score over the fraud rate.
`tests/local_model/test_mixed_feeds.py` has a test for each.

| Feed | Level before; after | Cause | Fix |
| --- | --- | --- | --- |
| Frauds and legitimate rows in separate files without times | 0.08 after 50 minutes, 0.00 after a day; 0.97 | Each file was dated by its arrival. | Frauds that came alone are spread over the controls that arrived nearest. |
| Reports for a product whose transactions began later | 352; 1.02 | The share of reports with a transaction was judged only by time. | A run of reports without a sampled transaction of their value is dropped, if one is known to have none. |
| Labels for reviewed rows, before the transactions | 51; 0.66, as in the other order | A label 1 became a report only after its transaction. | It does in either order, and the sampled labels decide for the others. |
| Late postings without ids | 279; 1.03 | Only ids could show a gap. | A block with ten times the median's duration and reports is a gap. |
| 90 days of untimed reports with one day of transactions; a first dispute file with late postings | Saturated, and 25; about 1 | If no report met a transaction, 0.3 per transaction were taken to have other ids. | That limit is three times the declared rate, and covers untimed reports. |
| Reports that resume without a backfill | 0.08; 0.96 | One new report made the outage mature. | Maturity rises only by the share of the expected reports that came. |
| A feed that is younger than its reports' delay | 0.07; 0.95 | The oldest rows counted as complete, and the declared rate's floor faded by count. | Without a plateau of the maturities, the level is extrapolated, up to the declared rate. |
| The first timed transactions after untimed ones | Gain share 0.01; 0.69 | One timed control stopped the placing of timed reports. | Reports from outside the timed period go to the untimed controls. |
| Timed reports for labelled rows without times | 0.09; 1.02 | Only unlabelled controls could take them. | Any control can. |
| Reports that repeat final labels | 1.84; within 0.3 of 1 | They replaced the labels of 1, so the labels of 0 looked like defaults. | Labels of 1 among the newest rows show that the labels are final. |
| Both feeds begin to fill a column | 80; within 2 times | Reports had values that their transactions were sent without. | A report from before a small field's value appeared takes a control's value. |

The first attempt at separate files spread frauds over one run of controls between two arrivals of frauds. A file of frauds
between the first two of ten legitimate files then still gave 0.00. The first attempt at new columns also replaced an amount that
only frauds have, and `test_card_features.py` failed. New values must now be in a fifth of the later controls.

## Bugs in the fix

A second tester found the first six, and generated feeds the others (seeds 500499 and 501325 the last).

| First attempt | What it broke | Now |
| --- | --- | --- |
| Reports that repeat a label 1 counted as labels. | An export with today's flags and its disputes: 0.40 | Only unreported labels count. |
| Reports went to any untimed controls. | Disputes of later transactions beside a labelled history: 2.9 | Rows with labels of 1 take only reports that meet their ids. |
| The same, by the flag `JOINED` | After an upgrade from 0.4.0, whose reports all get it: 3.6 | At most three times the declared rate is moved, so a member above that still loses such reports. |
| Separate frauds were spread over all controls. | Unlabelled transactions followed: 0.22 | Labelled controls take them, if any exist. |
| A young feed kept the whole declared rate. | A member with a sixth of that rate: 4.6 | An extrapolation bounds the floor. Its slope is tuned: half of it left a level of 0.44. |
| A gap was judged only against the median block. | A pilot before a dense, unreported feed lost all its reports. | A gap also needs 30 times the declared rate. |
| The plateau was sought at a third of the feed's period. | A mature history, a long gap and one new report: 2.6 (seed 2001608) | A third of the rows is a limit, which gives 1.2. |
| A gap was measured in timed controls only. | Months of files without times and ids lost their reports: 0.27 | All controls count, which gives 1.0. |
| The rate before an outage included bursts and chance. | 2.2 and 2.4 | It excludes bursts, less one standard deviation. |

## Costs and limits

- A young feed with less fraud than declared scores too high, and one whose delays have no mode too low.
- A member whose reports have other ids than its transactions, and over three times the declared rate, no longer learns from them.
- Reports without times and columns that stay over 80% blank are not corrected for a newly filled column.
- A large member's rare product may have no report that is known to lack its transaction.
- Frauds that arrive in the same batch as the first of many legitimate files are dated with that file.
