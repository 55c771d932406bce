# Two copies were not found during a key rotation

Found by an independent tester of the operator's tools.

**Symptom.** A backup made after `rotate-key --finish` was started beside the live learner. Both kept releasing.

**Cause.** Claims were authenticated with the oldest key file that was present. The backup lacked it, and so did a
learner whose operator had deleted it as documented.

**Fix.** A claim has a tag for each of two secrets. `--finish` keeps the old key's secret in `previous-claim.key`,
and a backup has every key that the roster lists. Once the roster withdraws the old key, a learner still answers
under it, but no longer stops on it, because it may be stolen. An earlier copy that has only that key is then
refused by each neighbor that applies the same roster.

A second tester found the same symptom when a key file had lost its final newline, because the secret came from the
file's bytes. It now comes from the key's canonical encoding.

Signing claims was rejected: a copy from before the rotation does not know the new public key.

**Cost.** 34 bytes per claim, within the limit that 0.4.0 relays, and one more private file.

**Test.** `tests/node/test_rotating_copies.py` pairs the live files and the backups of all six steps.
