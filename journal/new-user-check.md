# Using Meshwell from its docs alone

## Method

A model that wrote none of the code cloned the repository, read the docs, and used the product from
outside before it opened any source file: about 150 requests with curl, the commands with typos and
with only their required options, and about 190 rewritten copies of three sample files, as
spreadsheets and people save them. Those copies went through the library calls behind `ingest`,
`data check`, `backtest` and request bodies. It later installed from a git URL under conda-forge's
Python 3.13 and ran as an unprivileged user with no home directory.

## Wrong results and crashes

| Finding | Cause | Fix |
| --- | --- | --- |
| The last 3,000 rows of an ingested file, saved as a new file, were ingested and released again | A file was identified by its first row only | The ingest history, below |
| `backtest` on three of five files with other columns: "required columns are absent: '26.87', 'target'" | The header was the line with the most known names. A row with the merchant "Target" or the label "fraud" beat the real one | A weak match below a table row of its width is data |
| `backtest` crashed under conda-forge's Python, in the simulator | That build has no `os.memfd_create` | Unnamed temporary files. Every other standard library attribute that the search found in the source exists there, and ruff bans the known absent ones |
| The client sent NaN and infinity as missing values; the API and the `Scorer` refuse them | msgspec writes them as null | A body with a null is encoded again with `json`, which keeps them, so the learner names the row and column |
| `"amount": true` was accepted as 1 in JSON, and refused in CSV | `bool` is an `int` | Refused on every path |
| Dates saved as day numbers became a numeric feature | Only text dates were recognized | Inference skips a column that lies within 2000 to 2049 as days, seconds or milliseconds |
| After `cluster up` stopped, `cluster.json` kept the old process ids, so a script that waits for it would not wait | It was removed only once the next run had started | Removed at exit |

## Obstacles

- curl's default `Content-Type`, or none, got 415. The first byte now selects JSON or CSV.
- The docs and an error advised `pip install 'meshwell[parquet]'`, a name that is not on PyPI.
- The labels `fraud` and `legit`, a card with a byte order mark, a fingerprint typed with spaces,
  `-h` and an Arrow array as a client column were refused.
- `data check` failed between `init` and the first `alliance apply`, when it is most useful.
- Errors did not name the fix: no member file, no alliance file, a single row sent as an object, a
  backup passed to `audit --directory`. Two permission errors named a temporary file.
- A sequence gap fences the producer, also when it merely counted from 1. The 409 did not say so.

## The ingest history

| Option | Why not |
| --- | --- |
| Digests of the first and last rows in the learner's cursor | Misses a subrange, and must read the whole file before it sends, which a pipe does not allow |
| A digest per row | Different transactions encode alike, and raw rows differ by format and row number |
| Skip the repeated rows | A false match, or a history that is ahead of the learner, would lose rows silently |
| **Digests of 24-row windows, one in 16 kept by content; a match stops the run** | Chosen. Only this one was built |

A window needs 16 distinct rows, so that small specifications do not match by chance. Against a
history of 500,000 standard-workload rows, 1,000 slices of each length were found this often:

| Overlap, rows | 40 | 60 | 100 | 200 |
| --- | --- | --- | --- | --- |
| Found | 0.66 | 0.90 | 0.99 | 1.00 |

Another 500,000 rows gave no false match. The file takes 1.1 bytes per row. The history took 1.2 CPU
seconds per 500,000 rows, about a quarter of the command, in one run on an oversubscribed machine and
before the duplicate sampling of each batch was removed. A shuffled copy of a file is still
ingested twice.

## Left as it is

- A missing `hour` had the parameter of 23, and a missing `amount` that of the first bucket.
  `data check` warns when a file has such a collision. The default fields of 0.2.0 have none, but an
  alliance founded with those of 0.1.0 keeps them.
- `hour` is categorical, so 25 and "noon" are accepted. The specification has no ranges.
- With a `--noise-multiplier` so small that the first draw would pass the cap, the learner reports the
  whole cap as spent although it released nothing. The error is on the safe side.
- `doctor` does not read the logs of a stopped learner. `run` and `audit` name a damaged file.

## What held

No request returned 500, and refused ones left `transaction_count` unchanged. Tokens of another scope
got 403. Producer ids such as `..`, `a/b` and `é` were accepted, and cursors came back unchanged. A
second process on a data directory was refused. A member killed with SIGKILL restarted with
`meshwell run` from another working directory, with all its rows. Clusters of 1 and 2 members, a
resumed cluster, and paths with spaces worked. SIGINT at 14 points of 9 commands left no traceback,
process or temporary file. A flipped bit in either log named the file, and `restore` recovered from
it. With the default specification, no rewritten file was misread silently.

Under conda-forge's Python 3.14, before the `memfd_create` fix, 1,106 tests passed and the simulator's
failed. After it, only the backtest and scripted fault tests were run there again, and they passed.

## The second check, for 0.2.0

Another model that wrote none of the code read most of the changes since 0.1.0, but not the native
loops of `consensus/`. In a fresh clone it then ran `make demo` and the examples of the README,
joining, data, scoring, client, operating and deciding. All of them ran. The systemd steps and the
other `bash` blocks were not run.

### The upgrade

Three members were created and run with 0.1.0. One was upgraded with `pip install .`, from
`cryptography` 46, while the other two kept running.

| Step | Result |
| --- | --- |
| Restart on the existing data | Same row count, spend and feature hash; it mixed with both old neighbors |
| Append to a file that 0.1.0 had ingested; ingest a slice of it | Sent only the new rows; refused the slice |
| An audit anchor, a snapshot and a backup from 0.1.0 | Verified; the same sum of 3,000 scores; restored and fenced |
| Build the next roster version with either release | The same bytes |
| Found an alliance with the previous default features | The fingerprint that 0.1.0 computes |
| The 15 examples of the 0.1.0 data, scoring, client, API, configuration and monitoring pages | All ran |
| Return to 0.1.0, then upgrade again | Same row count, and no false rollback from the older witness |

### The rewritten encoders

Four samples (CSV, JSON Lines, JSON rows and JSON columns) were rewritten in 232 ways that
spreadsheets and people save. Each copy gave the sample's result, a different one because a value
had been changed on purpose, or an error. Those copies, and 1,500 files with unusual spellings of
numbers, codes and labels, then went through both releases as a file, a CSV body and a JSON body.
Each gave the same encoding, or the same error message, in both. The guess that the new one-pass CSV
encoder would settle a decimal mark differently was wrong.

### Findings

| Finding | Fix |
| --- | --- |
| The changelog said that the API accepts an `Upgrade` offer with a body. That held for a parser that was dropped. | Removed; the API page now states the refusal |
| The changelog had no upgrade steps, and both releases printed the same `--version` | Steps, and version 0.2.0 |
| `pip install .` in a used checkout also installed deleted modules, from `build/`. Nothing imported them. | The steps remove `build/` first |
| A producer written like the 0.1.0 queue consumer keeps its fixed batch size, and so the leak that secret sizes close | The changelog names the one call to add |
| The joining guide waited for the learner with `doctor`, which succeeds while the learner is stopped | It polls `/readyz` first |
| The README's cluster left private keys in the checkout as untracked files | Ignored by Git |
| The witness was not among the member directory's files. `ingest` was said to wait 60 s, but waits 10 s at its start. | Corrected |
| Two profilers in `experiments/cpu-per-round/` printed NaN or divided by zero with few members | Their runs now outlast the measurement |
| Five of the six patches in `experiments/` no longer applied | Each names the commit to which it applies |

Reading the code, with a search for unused names and repeated lines, found no dead function. It
changed two misleading names, three native definitions of the logit limit and the bare indexes into
a packed field. A simulated run had the same trace checksum before and after.

Left as it is: the API splits a query string and formats a receipt without a library call, to save
time per request. The blocking and asyncio clients mirror each other. `restore` beside a running
learner says that the directory is locked, not that the learner must be stopped.

## The third check

At a651337, another model ran `make demo` and the examples of the README and the joining guide in a
fresh clone. All of them ran. It then followed the changelog to upgrade one of four running 0.1.0
members. That member sent only the appended rows of a file and passed `audit`. For the next 70 s no
link closed, and none of the four logged a warning.

| Finding | Fix, in the joining guide |
| --- | --- |
| Run in the checkout, its examples left private keys as untracked files, and nothing stopped the learners | It says where to run them and how to stop |
| `doctor` prints `epsilon 4.000 of 4` before the first row, which reads like an exhausted budget | Explained |
| A removed member's dials are logged with OpenSSL's `CALLBACK_FAILED` | Explained. The message is unchanged. |

Reading the new code moved the counting of rounds into its own method, and removed a second definition
of a constant. Two simulated runs had the same trace checksums before and after.
`is_link_order_reversed` no longer affects a real learner, but removing it changed one of those
checksums, so it stayed until 44844af.

`benchmarks/throughput.py` ran twice, with three passes each. Other jobs used its own two cores at the
start of the first run, so docs/reference/throughput.md has the second. For 300-row JSON rows the medians were
688,000 and 876,000 rows/s, against 763,000 in the previous edition. River, which did not change, went
from 125,000 to 217,000, so these runs show no gain of the product. With an empty log, the API
answered after 132 ms instead of 51. The start throttle on a shared core is the likely cause; it was
not isolated.

## The fourth check

At f343685, another model ran `make demo` and the examples of the README and the joining guide in a
fresh clone, on 8 cores that also ran its other checks. All of them ran as written and left no untracked
file. The demo took 122 s with 29 learners, and every row count was right. The only warnings in the
joining guide's logs were the documented `CALLBACK_FAILED`. `make test` was not run.

Rewritten CSV files showed two ways to [lose rows without an
error](feature-encoding.md#rows-that-were-lost-without-an-error), both now fixed.

The native `add_sample` and `add_arrays` were suspected duplicates, but share only the shape of their
argument parsing. One accumulates `totals += consensus - share * increments`, and the other assigns
`sums = first + second`. A merged loop would need a mode flag or an extra operand, so both stay.

## The fifth check, for 0.3.0

Another model that wrote none of the code worked from the docs, with Python 3.11 and `pip install .`
in a fresh clone, and with conda-forge's 3.14 and a wheel built from the source distribution. Four
network namespaces stood for three members and a host that feeds one of them over TLS. One script
ran three scenarios, about 200 steps with an expected exit status and message each:

- A new alliance: live transactions, a dispute file with a title, local times and other column
  names, scores, the status page in Chromium, `doctor`, `audit`, `backtest`, and a restore after the
  loss of the machine.
- Three running 0.2.0 members, upgraded one at a time, and then the `sh` and `python` examples of
  0.2.0's user docs with the new package. Those of six pages also ran with the old package against a
  new learner.
- One site: a certificate from an authority, a service account, files that 0.2.0 had partly read.

Nightly reports wait five days, so they were seen scheduled, not shared. Reports with a delay of 60 s
were seen shared. The systemd unit, Prometheus and the Kafka example were not run.

| Finding | Cause | Fix |
| --- | --- | --- |
| A dispute file with `--kind transactions` gave exit status 0, and 61 frauds were scheduled as legitimate rows | Unused columns are ignored | Refused if every row of the first chunk has a report time. The column's name alone would refuse exports in which only some rows are disputed. |
| With an authority's API certificate, `ingest` failed on the learner's own host. `doctor` said to start the running learner and free its ports. | They dial 127.0.0.1, which such a certificate does not list, and `doctor` took every client error for a stopped learner | The member file's certificate is pinned. Only turning off the name check would have trusted all certificates of its issuer. |
| After a restore, `ingest` advised `--unfence` "if no earlier installation" had the rows. That is true of a restored installation, whose rows it can share twice. | Wording | It names restores and upgrades, and the consequence |
| `ingest --api-url` failed for an account without a home: "/nonexistent: Permission denied" | It created the history of rows without ids, also for files with ids | Created only when needed, and named in the error |
| `backtest --column reported_at=Opened` was refused | The mapping was checked against the transactions too | Report columns can be mapped for any kind |
| The learner fenced 96% of the rows in the examples of the API and client pages | `--start-now` covered 30 days, and rows over 26 hours ahead are fenced | It covers one day |
| `--label-delay 7d` worked in `backtest`, but not in `alliance build` | Two parsers | One |
| Nothing said to stop the learner before a restore, to join a dispute file with its transactions, or to send `kind`. `init` did not name the API certificate. | | The messages do |

The upgrade kept every row count, anchor, exported snapshot, backup and file cursor, and every
metric and status field. Breaks that had no upgrade step were those of columns that 0.2.0 ignored
(a `transaction_id` that restarts in each export lost 93 of 100 rows as duplicates), the meaning of
`is_fenced`, a small `noise_multiplier`, the order of client and learner, and some options and JSON keys.

Two guesses were wrong: a file that 0.2.0 had partly read is not trained on twice although its ids
now count, and commands run as root leave the member's files with their owner.

Left as it is:

- The API accepts fraud reports under `kind=transactions`; only files are checked.
- One file of 20,000 rows per member, at a declared rate of 10/s, drove 0.2.0's snapshot to scores
  of 0.999. The upgrade keeps that snapshot, and new rows repair it slowly. In one run with 100
  labelled rows/s per member and a true rate of 0.03, its mean score was 0.99 after 135 s and 0.30
  after 270 s. The local models stayed between 0.01 and 0.06. One such file did not do that to 0.3.0:
  ten seconds after the last row, the mean score was 0.004, still near the declared rate.
- The first member to upgrade is `isolated`, so `doctor` fails there, and says why.

## The check of 0.4.0

Someone who had not written the code followed the manual in fresh clones and from wheels: at
297088d, and again after the test bed's move (3ac9030; the last upgrade at a499baa). The machine was
shared, so no time here is a product figure.

### What worked

| Check | Result |
| --- | --- |
| `make demo` on 4 cores, before and after the move | 16 and 34 members; gain share 69% and 75%, against 63% and 66% alone |
| A wheel, also one built from the sdist; an install from `requirements.lock` | Every example of joining.md runs |
| Transactions, a dispute file of ids and dates, scores, explanations, audit, backup | As documented |
| 0.3.0's examples of the client, files, features, scoring, operating and the simulator | Run unchanged |
| `txn_count_1h` in files, CSV bodies, JSON rows and columns, against a new alliance | Ignored. A `--column` that names it is refused, with the list of columns. |
| Three members of 0.3.0, upgraded one at a time under load | Each has exactly the 50,700 rows that its 0.3.0 client sent. The audits pass. |
| Data of 0.2.0, 0.3.0 and d6c9ac0 | The snapshot's scores are the old release's. All 400,000 ids in d6c9ac0's segments, and a sample of 50,000 of 0.3.0's, are duplicates when resent. |
| Backups of those three versions and of this one | Restore, and pass the audit |

### Fixed

- `doctor` called a neighbor on 0.3.0 "a newer release": it took every wire version but 1 for newer.
  Its test now covers every older version and the next one.
- A learner that restarts alone after minutes is ready and scores, but has no snapshot until a
  neighbor answers or its uptime covers the outage. The 503 said only "starting or catching up".
- `make lint` failed in a fresh clone after the move. Ruff sorted imports by whether their modules
  exist, and its cache hid the change.

### Left as it is

- The first member to upgrade has heard no neighbor since its start, so it skips and counts the rows
  that fall due until a second follows. Upgrading two members together avoids that.
- A state stored by 0.3.0 gets `ASSUMED_INFORMATION` without a date, while that of members who
  upgraded earlier has decayed since. In an alliance a few minutes old, theirs was 9,275 against
  10,000. The later member then refuses their votes for its 24 recovery cycles (34 s), and serves its
  own stored model; with only two upgraded members, neither trains meanwhile. All three runs then
  agreed. A restore of a 0.3.0 backup does the same. The refusal also protects a late member from
  an early one that has been isolated for days, so it stays. Once the upgraded members have gained
  more than has decayed, it should not occur; that was not measured.
- Emptying `txn_count_1h` in an old alliance changes a row's features. A resent earlier row then counts
  as changed, and an unjoined dispute file is refused while the recent feed still has the column.
