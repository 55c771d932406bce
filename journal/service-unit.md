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
