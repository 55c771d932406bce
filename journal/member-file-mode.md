# An edit made the member file unreadable for the learner

Found by an independent tester. Root owned the file, and the learner read it by its group. After `meshwell block` reported success, the learner kept the
link, shared nothing, and did not start again.

**Cause.** Each edit wrote mode 0600.

**Fix.** An edit keeps the group, and its permission to read. An owner who is not in that group cannot assign it, as a second tester found, and writes 0600.

**Test.** `test_edit_keeps_the_access_of_the_group` in `tests/config/test_member.py`.

**Cost.** None.
