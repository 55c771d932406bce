# An alarm closed a flood's window before it proved the flood

**Reduced, not gone.** Found when the flood test got a range of seeds. With four members, often fewer than five of eight floods at new
merchants were learned within 40 s. The [fix of idle periods](idle-start.md) moved the test's own seed from eight to four, and the
test was then loosened to a mean of ten seeds, as a reviewer noted.

**Cause.** An alarm closes the window at about 2.5 to 4 deviations. Its prior gave a campaign the chance of any window of that
length, about 1 in 10,000, and so ignored the group's evidence. The step was small, and the group's level started again from 0.

**Fix.** A level is a log likelihood ratio. At an alarm that ratio is 42, and it now multiplies the chance that a campaign
has started. A dishonest member that raises a false alarm gets the same factor; that combination was not measured.

| Floods learned; runs with fewer than five | Before | After |
| --- | --- | --- |
| Exact sums, 49 seeds from 100: prompt labels | 6.1; 9 | 6.8; 1 |
| Reports after 2 s | 6.7; 4 | 7.1; 2 |
| Simulator, 21 seeds from 100, both kinds of label | 5.5; 9 | 6.1; 6 |

**Tests.** `test_alarm_counts_as_evidence_of_a_flood`, and the restored `test_most_floods_at_new_merchants_are_learned_within_40_s`.

## Failed attempts

They are switches in `experiments/early-alarms/variants.patch`. Pairs are the means with prompt labels; with reports, on exact sums.

| Attempt | Floods learned |
| --- | --- |
| Recovering the last window's chance of a campaign from the weight and its variance | 6.1; 6.8 |
| Closing a suspect window again with its group's next batch | 5.8; 6.6 |
| Both, and counting a window without expected rows from 1 deviation | 6.4; 6.7 |
| Restarting the level at half of the alarm's (simulator, against 5.4; 5.7) | 5.3; 5.9 |

## What remains

Eight cycles of such a flood give only about 2.5 deviations, and some groups raise no alarm within 40 s. The evidence of successive weak
windows is still not added up. `test_most_floods_are_learned_in_every_run` and
`test_flood_is_learned_from_windows_that_alarms_close_early` are the expected failures.
