# A suspended retirement, and updates of a former alliance

**Found by** an independent tester, from the code. The tests below then showed both.

**A version that joins two forks** could have a later start time for a retirement that had started, so the field was shared again.
`apply` and the watcher now refuse it until its own start time. It stays pending, so its revocations apply as blocks. That wait is the cost.

**The updates beside the start marker** outlived a change of alliance. The member relayed them, and did not fetch the right ones.
Their names now have a digest of the alliance's id.

**Tests.** In `tests/config/test_version_paths.py`: `test_version_that_joins_forks_suspends_no_started_retirement` and `test_updates_of_a_former_alliance_are_neither_applied_nor_relayed`.
