# A revoked key could return, and a copied roster was trusted

The first was found by an independent tester of the operator's tools. The others were listed in
[roster-and-pinned-tls.md](roster-and-pinned-tls.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `apply` accepted a revoked key under a new id | A former member's unsigned entry could drop keys | It must keep exactly its keys, a revoked one without any override. No key moves to another id. Keys are compared without the certificate's signature, of which their holder can make many. |
| A file copied into place skipped the signatures, and at a start also the revocations | Nothing remembered the last valid file | `apply` keeps a copy. Any other file is checked against it, and the learner then keeps its own copy. |
| Two files with one version went unnoticed, and could not be joined if they gave one slot to two members | Probes had only the version, and slots could never change | Probes carry the fingerprint. `apply --accept-new-slots` accepts a next version that keeps every id, key and revocation. |
| After a restore, `card update` listed a withdrawn key again (a second tester) | It started from the backup's card, and an equal revision could have other keys | It starts from the newer of that card and the roster's, and such a revision is refused. |
| A removed member could not apply the version that readmitted it, after another's rotation (the same tester) | It needed the versions between, and those were refused because it was not in them | `apply` checks and remembers such a version if it changes a key, without installing it. |

A third tester found three faults in these fixes:

- A flipped bit in the copy refused the true file. Copies now have a checksum, and a damaged one is ignored.
- The learner's copy never advanced past applied versions, so on a surviving data volume it refused a restored roster.
  `apply` now updates it, and a backup has a copy too.
- After a restore from before `rotate-key`, the roster's card needed the lost new key. A lost new key now ends the rotation.

Verifying every file at each start was rejected, for the cost in the entry above.

**Cost.** Each load parses two files. A learner that gets a copied file, or has no copy yet, imports the signing
library. A member that skips the end of a rotation must apply it before that member's removal.

**Test.** `tests/config/test_roster_checks.py`, and `tests/operations/test_doctor.py` for the probe.
