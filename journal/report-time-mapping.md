# Two files that both name their time `Date` could not be joined

An independent tester of the importer passed `--column reported_at=Date` with `--transactions`. The
transactions were refused as fraud reports, because the reports' mapping applied to them too. The
backtest shared its options in the same way. Both now remove that mapping for the transactions.

Without a join, the same option silently made `Date` the event time as well as the report time. A
column that is the report time is now no alias of the event time.

The test is `test_report_time_may_have_the_name_of_the_transactions_time`.
