# Reloading settings that cannot be read

## Problem

The watcher recorded each file's inode, size and times, and then read it. If that read failed once (no
free descriptor, or a key file that was briefly absent), the next poll saw no change. A lowered cap, a
block and a rotated token were lost until a restart, and the learner kept releasing under the old
values. Both causes were reproduced on 0.2.0.

## Options

Only the last was built. The others were rejected on paper.

| Option | Outcome |
| --- | --- |
| Record the stamps only after a success | Retries, but releases under the old cap meanwhile. A refused alliance file is parsed again at every poll. |
| Exit, and let the service manager restart | A typing error stops ingest and scoring too. |
| Retry only for a list of `errno` values | An invalid member file can hold a lowered cap too. |
| **Retry at every poll, and release nothing meanwhile** | Chosen |

The test is whether the files may contain a restriction that the learner lacks. That holds for an
unreadable file and an invalid member file. It does not hold for a refused alliance file or a key that
needs a restart: the rest of the change applies, releases continue, and the file is read again when it
changes. The cost is that rows which fall due during the suspension are not shared.

## Mistakes

`poll` first returned whether values had changed, and raised each error in a later call. That needed a
queue in the watcher and a loop in its caller, which compared the values itself anyway. It now returns
the new errors.
