# Two versions with one number that append different fields

**Found** while fixing [the other forks](reaching-the-newest-version.md).

**Symptom.** Both files give the same indexes to their new fields, so neighbors mixed the sums and weights of unrelated values. No later version was accepted by both sides, or could be signed for both.

**Fix.** The first frame of a link has a digest per appended field. A learner ignores a peer's indexes from the first field that differs, as it does those of fields that it lacks.
Refusing the link was simpler, but would have cut the smaller side off from revocations.

Approvers can sign a version for both sides. Where it drops a field or moves a slot, it is pending, so its revocations apply as blocks.
`apply --accept-new-slots` accepts it unless the data directory has the dropped field.

**Not fixed.** A member that has restarted with the dropped field must restore an earlier backup. Stored rows can only be padded: segments, the local model's sample, card history and
served models would each need a second conversion that removes a column.

**Cost.** 8 bytes per appended field and link. A neighbor on release 0.6.0 sends no digests, so [all its fields are mixed](upgrade-from-0-6-0.md), as before.

**Tests.** `tests/core/test_forked_fields.py`, and `tests/cli/test_appended_fields.py::test_member_that_ran_the_fields_of_another_fork_joins_after_a_restore`.
