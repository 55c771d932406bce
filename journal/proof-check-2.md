# Second independent check of the privacy proof

**Problem.** Groups' sums, the spread of history, deferred rows, field priors, the flat request path,
daily id segments with parity and the warm-up all came after [the first check](proof-check.md). A reader
who had written none of them read the code against [the proof](../docs/proof/privacy.md). The tests are
`tests/audit/test_row_independence.py` and the last two of `tests/core/test_proof_steps.py`; they failed before the fixes.

| Finding | Observed | Fix, and options rejected |
| --- | --- | --- |
| A snapshot waited up to two rounds for a batch whose sync it could share, if one had just arrived. [An earlier entry](watermark.md) had rejected this very optimization, but no test guarded it. | One `local_only` row changed the published snapshots or the frames after a crash, in 5 of 7 crash rounds. | Never wait. That costs at most one sync and one 4 kB page per cycle. Writing early only with a batch leaks in the same way. |
| After a jump of the neighbors' clocks, the watermark passed rows that were not yet read from a segment. They were skipped, while rows in memory were shared. | The row that filled the buffer changed which others were shared, with steps of 4.4 s. | No interval ends beyond the previous read-ahead, which now covers a reservation. The longer read-ahead alone fails while a watermark catches up after a warm-up. |
| An `unfence` lasted as long as the process, but ids expire. | The same history was scheduled again after 9 days (transactions) and 62 (labelled rows). | History with ids is fenced again 7 days after the declaration. Ending the whole declaration would stop live feeds without ids. |
| A stop during the warm-up could log an earlier time than the previous stop, if the neighbors' clocks were behind. After failed checkpoints, the next start would keep a released window. | In `WarmUp` alone | Log no time until it has passed the bound that the process itself used. |

## The default `txn_count_1h`

The shift of the mechanism's sums, when one fraud precedes a card's burst and each row has its own
windows. The cap is 4. Neighbors influence the allocations, so the last column is the threat model's.

| Later rows | Equal allocations: norm; epsilon | All on that field: norm; epsilon |
| --- | --- | --- |
| 1 | 1.06; 4.2 | 1.73; 7.3 |
| 5 | 1.26; 5.1 | 3.31; 15.3 |
| 20 | 1.43; 5.9 | 4.35; 21.3 |

So the excess is real, not an artifact of the bound. In one window the changes cancel, and the norm is 1.

| Option | Result |
| --- | --- |
| Leave the field out of new alliances and inferred specifications | Chosen. The true model of the standard workload loses 4.1%, 1.7% and 3.6% of its gain without it (seeds 3 to 5). Real bursts probably lose more, also in the local model. Producers may still send the column. |
| Replace it with "missing" inside the gate | Not built. It would cover existing alliances, but their stored weights and exported models would score with buckets that no longer train. `doctor` warns them instead. |
| Noise for `k = 41` rows | Not built: 41 times the noise. |

The test bed keeps the field, so that the standard workload is unchanged. It draws the count per row.

## Stated instead of fixed

These come from reading, and have no test.

- Rows that are skipped beyond the reservation return in a replay, unless a checkpoint covers them, and
  the log's size can trigger one. They are then shared only after a raised delay. Suppressing those
  checkpoints would let the log of a learner without neighbors grow for two minutes of bulk loading.
- `ingest --unfence` names its producer by a hash of the file's first row, and the ledger records that.
- Declared rates and inferred edges come from data without noise.
- The warm-up depends on the shortest delay, so after a rollback a change of any delay affects all kinds
  and the stored windows. It does not repeat after a pause, so a paused process counts as a running copy.

## Found sound by reading

- The norm of a row, and of a transaction with its report, with any groups. Rounding follows the noise.
- Alarms: the mechanism refuses a held window, and groups' sums are never stored.
- Holds, when the neighbors move the agreed time back and forth.
- Deferred rows and history times, which read no count. A fenced row switches its batch to the path for
  unfenced rows, but that path returns the same times for the others.
- Information, ballots, plans and field priors, whose packages get noised sums only.

The [membership audit](../docs/proof/privacy-audit.md#epsilon) was repeated. It still reports 80% of the noise,
and groups without noise.

## The native kernels

A third reader found no leak in `_mechanism.c`, `_rows.c`, `_contribution.c`, `_states.c`, `_wire.c` and `_streams.c`, nor in the gate,
scheduler, holds, warm-up, agreed clock and union filter. The other kernels, the ledger and the id memory were not read.

A kernel that leaves part of an output unwritten could send freed rows. So
`meshwell simulate --workload small --members 4 --rounds 200 --faults random --seed 7 --json` ran with `MALLOC_PERTURB_` of
85 and 170, `PYTHONMALLOC=malloc` and glibc's thread cache off. The trace checksums were equal. That covers neither large
fields nor NumPy's cache of small buffers.
