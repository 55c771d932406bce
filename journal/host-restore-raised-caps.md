# `host each restore --epsilon 4` raised the cap of a member that had 2

**Found by** an independent tester.

**Cause.** On a new machine, `restore` takes the stated cap, because the cap may have changed since the backup. `host each`
states one cap for all members.

**Fix.** `host each restore` refuses members whose files have different caps, before it restores any. Keeping the lower
cap in `restore` was rejected: the ledger must still be charged for the stated one, which exhausts that member.

**Test.** `test_one_cap_is_not_restored_for_members_with_different_caps` in `tests/cli/test_host.py`.

**Cost.** One command for each distinct cap.
