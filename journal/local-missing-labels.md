# Labels that were still missing lowered the local score

Independent testers of the local model found the first two, and noted the next two as leads. The generator of
irregular feeds found the last two. Each has a test in `tests/local_model/test_ordinary_feeds.py` that fails in 0.4.0.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| An export with today's fraud flags | A seventh of the rate | Every label 0 counted as final. | A clear deficit in the newest blocks reduces their exposure. |
| Few recent reports after a complete history | 6 to 11% of the snapshot's level | The floor also required missing reports over all rows. | That condition is gone. It had guarded against floods, whose merchants the floor now leaves out. |
| The first reports under an untrained snapshot | One report among 120,000 transactions: 1% of the rate | Without a trained snapshot there was no floor. | The declared rate is a floor too, which 20 reports halve. |
| One label 1 among default labels of 0 | The mean score fell by 40%. | One such label made every label 0 final. | They are final only if labels of 1 have a fifth of the reports' rate. |
| Reports in one or a few files | 2 to 6 times the rate | Half of the wait for a file counted as delay, so complete periods seemed immature. | The reports' rates decide within the range that the waits allow. |
| Reports for only the recent part of a history | 0.2 to 0.5 times the rate | Earlier transactions counted as free of fraud. | They have no weight if the first report comes too late for chance. |

A snapshot counts as trained when its logits have a deviation above 0.3. Before, any weight other than 0 did, so with late
labels a declared rate that was too high held the scores up.

## Costs and limits

A real fall is followed later ([local-bursts.md](local-bursts.md)). Without a limit on the deficit's length, a fall to a
tenth stayed at 6 times the rate after 60% of the rows, so a deficit can cover only the newest half of the blocks, or a
quarter with labelled rows. Reports that are missing for longer, or in the middle of a history, look exactly like less
fraud. Only a trained snapshot's floor then holds the level.
