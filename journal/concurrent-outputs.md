# Concurrent encrypted backups replaced each other

Found by an independent tester: of 43 backups to one path that reported success, 28 did not exist afterwards. A scheduled
`host each backup` without `{id}` does that.

**Cause.** `stage_output` tested that the path was absent, and renamed onto it when the backup was complete. A rename replaces a file.
It does not replace a directory with content, so plain backups were safe. `--output` of the `alliance` commands had the same gap, and so had `init`.

**Fix.** `reserve_path` creates the name exclusively, just before the rename. `link` and `RENAME_NOREPLACE` would need no empty file,
but some volumes for backups, such as FAT and NFS, lack one of them. `init` locks its directory.

**Test.** `test_output_never_replaces_one_that_appeared_meanwhile` in `tests/operations/test_encrypted_backup.py`.

**Cost.** A crash between the two system calls leaves an empty file, of a backup that never reported success.
