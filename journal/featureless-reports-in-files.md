# One report without features stopped a dispute file

An independent tester found it after the learner began to refuse such reports. The importer did not
know that rule, so the learner refused the whole batch: even with `--rejects`, none of the 99 valid
reports was ingested.

The importer now rejects that row by its line, also if a join finds a transaction without features.
The test is `test_report_without_features_is_rejected_alone`.
