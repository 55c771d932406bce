# A canary that matched by chance

**Symptom.** A simulation of 5,000 learners reported one "frame contains a canary" among 7.9 million releases. The frame
was not kept.

**Trace.** There were three patterns. The producer's id has 13 bytes and the id hash 8 uniform ones, so a chance match in
that run has a probability near 1e-9. The third was a row's first eight indexes. They increase, begin with the intercept's 0,
and lie in fields of 11 to 33 parameters. A cycle's list of windows also increases and begins with 0, and the schedule
closes every 16th or 32nd window of those fields: about one per field.

The lists of simulated alliances were compared with the fields' ranges. A higher cap stood in for more members.

| Members, epsilon, seed | Releases | Lists with 7 of the first 8 in a row's fields | With all 8 |
| --- | --- | --- | --- |
| 40, 20, 1 | 37,292 | 188 | 0 |
| 30, 60, 5 | 42,622 | 133 | 1: `0, 3, 19, 35, 51, 67, 83, 115` |

So a correct learner sends the prefix of a valid row. None of that run's 1.35 million sampled rows had it, so the report itself
was not reproduced, and chance is the likely cause, not a proved one. Many members send the same list, each with another newest row.

| Replacement | Verdict |
| --- | --- |
| Only the whole row | Misses a leak of part of a row. |
| Ignore the lists | Misses a row that is written into one. |
| The prefix everywhere, but the whole row inside an increasing list that the update rule itself returned | An independent review rejected it: it missed 16 of a row's 17 indexes, leaked in 100 of 100 rounds. |
| The same, and the prefix of a second row in such a list (chosen) | A chance match needs two coincidences at one learner, each of about 1 in 8 million releases. |

It gives up one case: an update rule, which is given no row, that puts the prefix of a single row into its list, in order. That frame
is the same as a chance match. **Test.** `tests/testbed/test_frame_canaries.py`.
