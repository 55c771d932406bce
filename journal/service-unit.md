# A read-only member directory

The unit made `/etc/meshwell` writable for the start marker's sake, so the learner could rewrite its
cap, key and roster. The marker is replaced by renaming, so it needs a writable directory, and that
must not be the data directory. The options were compared by reasoning.

| Option | Flaw |
| --- | --- |
| `ReadOnlyPaths` for each file | These are bind mounts of files, and every edit replaces a file by renaming. |
| A setting for the marker's path | If it is forgotten, the learner takes the directory for read-only on purpose, and keeps no marker. |
| A new default location | It needs a migration, which the confined learner cannot finish. |
| The marker is a link into `marker/` (chosen) | One manual step. `AssertPathIsSymbolicLink` stops the unit until it is done. |

`After=time-sync.target` alone waits for nothing, so the unit now wants
`systemd-time-wait-sync.service`, which is ordered before that target. The tests run
`systemd-analyze verify` and the documented steps, but no running systemd.

## A member directory without a marker

The learner took a write-protected directory for a choice, and ran without a marker. A container's secret is mounted so.
After the loss of the data volume, the spend was 0 and an untrained model was served.

A warning would leave that wrong answer, and so would running without sharing. The start is now refused, and any later
failure to write the marker fails the ledger's write. That removes the flaw of a setting, so `start_marker_path` exists
beside the link. A marker at the default path is still read, because a backup has it there, and so does a member that has
just added the setting.
