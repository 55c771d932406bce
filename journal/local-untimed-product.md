# A product without times scored 0.95

**Found by** an independent tester of the importer.

**Symptom.** Debit transactions had times, credit transactions had none, and the disputes of both had times. Credit scored 0.95,
against a fraud rate of 0.003. The same happened if the credit rows were labelled, and their disputes were duplicates.

**Cause.** Rows without a time are dated by their arrival. Only reports from outside the period of the timed rows were moved to them.
So the credit frauds stayed among debit controls, and the credit controls seemed too new to have reports.

**Fix.** `replaced.py` keeps the untimed transactions that reports have replaced, which tells where the sampled reports belong.
The other reports are drawn by their features. The two parts then get separate maturities.

| Mean score over the fraud rate, if the part without times is | Half of the products | A random half |
| --- | --- | --- |
| Before | 137 to 141 | 1.8 to 2.0 |
| With the reports moved | 1.2 to 1.4 | 1.3 to 1.4 |
| With separate maturities too | 0.8 to 0.9 | 0.6 to 0.8 |

**Reports without times.** The same tester left the times of swiped rows and of their disputes empty, and swipes scored 0.53. Such
reports were spread only over the controls before `reported_at`, so hardly ever over untimed ones. Separate maturities alone then gave
levels of 0.2 to 0.3. These reports are now assigned to a part in the same way. A small channel may have no sampled report, so a report
is also moved if nearly all controls with its features lack a time.

**A regression.** A tester of this fix left 2% of the times empty at random, and got up to 2.6 times the rate: a few sampled reports set the
share that was moved. The controls' own share now stands unless they refute it, which gives 1.2.

**A second regression.** Our own probe sent a file every three days, which gained times halfway while the reports had none. Six seeds gave levels of
0.64 to 0.90. If the reports gained times too, one seed gave 19.7. Reports were drawn for the timed part although they were made before it began, so they
piled up at its first row. Those now go to the untimed part, and the odds of the others are reduced by as many. The levels are 0.84 to 0.90, and 0.99.
A retester then sent disputes from before the first transaction, beside a product without times. They all went to that product, which gave up to 37. One such report
must now have met an untimed transaction, and each must have the features of those. That feed gives 0.6, as before this fix.

**Cost.** Reports are spread evenly over the untimed rows, so those that are still to come are not allowed for.

**Tests.** `test_timed_reports_of_a_part_without_times_keep_the_level`, `test_small_channel_without_times_keeps_its_rate`,
`test_regular_files_that_gain_times_keep_the_level` and `test_few_timed_rows_before_the_load_of_an_untimed_history`.
