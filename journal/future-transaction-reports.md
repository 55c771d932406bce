# The report of a transaction dated 24 to 26 hours ahead was shared before it

**Found by** an independent tester of privacy.

**Symptom.** 100 of 100 reports with an earlier `event_time` of their own were shared a day before their transactions. After a wipe, the same ids
were scheduled as labelled rows.

**Cause.** The store took a time over 24 hours ahead for missing, while the scheduler admitted 26. For a stored row without a time, one of the two
join paths then used the report's own `event_time`.

**Fix.** The store uses the scheduler's limit. Both paths now build their result in one function, which never reads the own time of a report that has a transaction.

**Test.** `tests/core/test_statement_times.py`.

**Cost.** The report of an unfenced transaction without a time needs its own unfence declaration, even if it has an `event_time`. The manual already said that this column is ignored.
