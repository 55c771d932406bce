# Members that stayed on an old alliance version

**Found by** an independent tester, in five ways. Each member also missed all later revocations.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A refused `alliance.json` kept a revoked member linked. | The watcher stopped before it read the signed copy. | After any failure of that file, it checks the signed copy against the running version. |
| A restored member could not relay a revocation. | Updates were only in the data directory, and nobody asked for one at or below its own version. | They are also beside the start marker, and so in backups. A learner asks each neighbor once for the last run that it lacks. |
| A learner that was down skipped the automatic versions before a pending one. | Only a batch's last version was judged. | The last automatic one is saved too. After an `apply` or a new policy, the stored updates are followed again. |
| `apply` refused a version with a field and a later code of it. | Each appended field was checked against the installed version. | It is checked against the fields before it. |
| No version could join two that both changed the model. | `changes` had to be a prefix. | Only retired and appended fields must persist. An update can also remove `changes`. |

A fetched earlier update is stored if the present approvers signed it, because the version before it is no longer known.
One that only earlier approvers signed is not relayed by a member that lacks it.

**Cost.** One more file per signed version, and one empty request per neighbor while a version has no signed form.

**Test.** `tests/config/test_version_paths.py` generates histories of seven kinds of change, and starts a member from each of their versions.
It also joins pairs of forks.
