# A learner without a free descriptor crashed in an update

Found by `test_releases_stop_while_a_file_is_unreadable_and_its_changes_apply_later`, which failed in one run.

`correct_volumes` called `np.median`, whose first call imports `numpy.ma`. With no descriptor free, the import raised
`OSError` in a round, which ends the process. It now calls `statistics.median`, which is imported at the start.

The test shows the fault only if the first such update falls into its shortage of descriptors.
