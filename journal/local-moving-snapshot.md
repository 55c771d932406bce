# Local scores counted a snapshot's change twice

A tester saw the local gain share fall from 0.94 to 0.62 after a partition healed, once. Later the writer of the format
samples scored 0.664 where a restart from its files scored 0.568. A replay of those files reproduced the 0.66: the
snapshot's score had gone from 0.41 to 0.59 after the last refit. The heal itself was not repeated.

Between refits, scores followed 60% of every change of the snapshot, also where the member's own rows had already taught
the same. That share now falls with a parameter's own frauds, and 10 halve it. On 107 recorded members this changed the
mean loss by -0.02% with prompt labels and +0.06% with late reports. It costs a few operations on the parameter vector per cycle.

A small member's scores can still differ from a refit's by a quarter while a young snapshot swings. So the writer of
the samples now waits for the periodic refit.

Test: `test_snapshot_that_learns_what_the_rows_show_is_not_counted_twice` in `tests/local_model/test_ordinary_feeds.py`.
