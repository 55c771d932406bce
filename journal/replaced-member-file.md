# A new member file shared a local column

**Found by** an independent tester.

**Symptom.** A member declared `distance_km` local, and followed the manual's steps for a lost key. Its 30,000 waiting rows were then
shared with that column: a neighbor's snapshot had a logit gap of 2.0 for it. An appended column with a default name was shared without
any decision, and so was a label column with a default feature's name.

**Cause.** `[columns]` existed only in the member file, and a missing line meant "shared" for the default names, in any role.

**Fix.** A default applies only to a founding feature column, and to `is_fraud` as the label. The learner keeps its local columns, blocks and
declined kinds of change in its data directory and beside its start marker (`config/restrictions.py`).

| What replaces the file | Result |
| --- | --- |
| Any file without the line | The column stays local, and `settings_error` says so. A backup gets the line. |
| `init` on an existing data directory | The new file gets the blocks and the policy. Writing the columns too made an operator's own line a duplicate key. If a release up to 0.6.0 wrote the directory, no row is shared until the operator decides. |
| The backup's file, then `restore` | The same, and an older `"shared"` becomes `"local"`. |
| The same on a new machine | The ledger summary that neighbors return has a bit per local column (`core/column_decisions.py`). |

A command that replaces only the key was the alternative. It would not help a member that lost the file with the key.
`card_key` is not copied: beside the hashes, it would undo them. `init` and the manual tell the operator to copy it.

The summary keeps its size, so that release 0.6.0 can hold it: the bitmap takes 16 of the HMAC's 32 bytes. A reload sends one in the next round, and the status
shows a new local column from that round on. After a known loss, every summary counts. The first attempt required a later agreed time than the backup's,
but that time advances only at renewals: the tester's script, which decides seconds after its backup, failed in one of two runs.

**Cost.** Neighbors see which columns a member keeps local. Two small files per change of these settings. Deleting a `"local"` line no longer shares the column.

**Limit.** An older file that says `"shared"` and is copied into place without `restore` looks the same as an edit.
If the machine is lost and the first neighbor has no summary, nothing shows a decision from after the backup. The cap has the same limit.

**Test.** `tests/config/test_restrictions.py` and `tests/core/test_lost_decisions.py`.
