# The trees read their rows' own labels

**Found by** an independent tester. Rows at new merchants scored 9 to 36 times their rate. With a local category of many values, the gain share was -1.3
where the local model alone had 0.89.

**Cause.** `fit_trees` computed each category's fraud ratio and each merchant's share from all rows. The share counted only legitimate rows, so a merchant whose
only row was a fraud had the share of an unseen one. The held-out folds had the same leak, so early stopping rewarded it. Without card ids, the rows of one stolen card also fell
into different folds, and up to 898 trees memorized them.

**Fix.** `FeatureTable.create_training_columns` goes through the rows in the order of their times, and gives each part the statistics of the parts before it. A scored row reads those
of all rows. Without card ids, the folds are periods. The upgrade removes the trees of 0.6.0.

A first version used 32 equal periods, the overall fraud rate, and each category's total count. Those still depend on later rows. Now each part is a sixteenth of the rows before it,
and the rate, the count of 100 rows and the limit of 20 frauds per cluster are all taken from earlier rows. Parts by day were rejected, because rows without times would have no earlier day.

Two things still depend on all rows. The bin edges and the offsets are fitted parameters, like the trees. Above 300,000 rows, the total decides which earlier rows are in the sample.

**Test.** `tests/local_features/test_training.py` changes a row's label, the later labels and the later values, and removes the later rows. No input up to that row may change by a bit.
`test_upgrade.py` starts on the trees of version 5.

**Cost.** See the table in [trees that depended on timing](trees-and-timing.md). After the upgrade, rows have no term until the first fit.
