# A declared time resolution moved exact report times

**Found by** an independent tester of the importer, from the code.

**Symptom.** A dispute file whose transactions have only dates needs `--time-resolution day`. Its exact `reported_at` values were
then read up to a day too late, so a report could follow its own retraction.

**Cause.** The option applied to every time column.

**Fix.** A report time is spread only if a truncation to the declared unit gives it in some zone. Only the row's own cell decides,
as the privacy proof requires. An exact time on a whole quarter of an hour cannot be told from another zone's midnight, and is still spread.
Event times are unchanged, because they must equal those of the transactions' file.

A first version also kept retractions exact. A second tester showed that they then lost to the reports that 0.4.0 had spread. A second
version dated them a whole unit later, and a third tester showed that they then overrode every report of the next day. An exact retraction is now
spread as 0.4.0 spread its report.

**Still open.** A case that is reopened within the unit counts with a probability of the gap over the unit, as it did before.

**Test.** `test_declared_resolution_moves_no_exact_report_time` in `tests/importer/test_coarse_retractions.py`.
