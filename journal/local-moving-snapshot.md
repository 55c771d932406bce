# Local scores counted a snapshot's change twice

A tester saw the local gain share fall from 0.94 to 0.62 after a partition healed, once. Later the writer of the format
samples scored 0.664 where a restart from its files scored 0.568. A replay of those files reproduced the 0.66: the
snapshot's score had gone from 0.41 to 0.59 after the last refit. The heal itself was not repeated.

Between refits, scores followed 60% of every change of the snapshot, also where the member's own rows had already taught
the same. That share now falls with a parameter's own frauds, and 10 halve it. On 107 recorded members this changed the
mean loss by -0.02% with prompt labels and +0.06% with late reports. It costs a few operations on the parameter vector per cycle.

A small member's scores can still differ from a refit's while a young snapshot swings. So the writer of
the samples now waits for the periodic refit. Without that wait, a restart raised one score by 17 to 69% in six runs.
`test_small_member_scores_as_after_a_restart_while_the_snapshot_moves` is an expected failure. In that test, a restart changes a score by up to 70%.
Refitting after a fifth of the snapshot's change gave 14%, and 35 to 56% with ten times the rows. After a 25th, the budget of refits ran out, and it was 101%.
Letting 3 or 30 frauds halve the followed share gave 87% and 61%. None was kept.

The same tester once saw a fall from 0.63 to 0.42 in a run's first 30 s. In 150 in-process imitations of that load, with a fixed
snapshot and no fault, 3 had a fall of over 0.1 within 1.2 s, and the largest was 0.15. Each followed 11 to 19 new frauds on top of 22
to 86, and two had no refit. So sampling noise gives falls of nearly that size. A fall of 0.2 was not reproduced.

Test: `test_snapshot_that_learns_what_the_rows_show_is_not_counted_twice` in `tests/local_model/test_ordinary_feeds.py`.

## The floor lagged behind the snapshot

Only a refit applied the floor for incomplete reports. In 2 of 5 runs on real learners, the level was 0.70 times the snapshot's, and
0.94 after a restart. A rise of the snapshot between refits reproduces that in-process, in
`test_floor_for_incomplete_reports_follows_a_rise_of_the_snapshot`.

`floor.py` now keeps 512 validation rows, drawn in proportion to their expected frauds. At each change of the snapshot, it measures
both models' levels on them and moves the bias, up or down. It leaves out large fields, because one drawn row at a flooded
merchant would raise all scores. `test_level_between_refits_is_that_of_a_refit` compares the result with a refit.
