# Migrate once, and link with one release only

**Problem.** Every reader knew every format, and the protocol had to suit the last two releases. Two finished fixes were
undone for that: [agreed alarms](agreed-closings.md) and [the null round](start-round.md). The converters also guessed what old
releases had never stored, and served the guess without a word.

## Where the conversion runs

| Option | Result |
| --- | --- |
| Rewrite the data directory before the start | Not built. It needs a commit protocol of its own, and free space before a learner can score. |
| Rewrite the ledger too | Not built. It breaks the hash chain, and with it every anchor that an auditor has filed. |
| **Convert in memory, and let the first checkpoint commit** | The checkpoint already replaces its predecessor and the batch log atomically. |

`tests/migrations/test_interruptions.py` crashes the first start, or fills the disk, at each of its disk operations, on the samples of all four versions.

Three things stay outside `meshwell.migrations`. The weights that 0.2.0 and 0.3.0 left (`local_model/inherited.py`) fade over
time, so they are state of version 5, and not a conversion. `EarlierIdHash` and `min_fence_s` prevent a second release of a stored id. The
containers in `storage` still open their earlier layouts.

## What was never stored

A migrated model keeps the keys of the sampled rows that it needs again. A resend removes them, and the status asks for one until
nine tenths are gone. A count of resent rows was rejected without a trial, because one small file that is sent repeatedly would satisfy it.
See [reviewed labels](upgraded-reviewed-labels.md), [diverged snapshots](diverged-upgrade.md) and [killed members](killed-member-of-0.2.0.md).

Resent frauds of 0.2.0, which stored no ids, used to count twice. Frauds from before the upgrade now replace inherited ones if the
legitimate rows of their period came too. The first version lacked that condition on the period. A feed that lags by a few
seconds would then have let any resend of reports discard the inherited model.

## A rolling upgrade

`experiments/rolling-upgrade/run.py` upgrades two of five real members of 0.5.0 under load, and the others 140 s later. Rounds last 50 ms,
so a pause times out after 90 s. Meanwhile only the first two get the channel `atm`, and only the others `phone`. Both have a fraud rate of 0.5.

| One run each | `atm` at the end | `phone` | Skipped rows |
| --- | --- | --- | --- |
| The minority trains after the timeout | 0.17 | 0.48 | 0 |
| **Each hello of another version restarts the timeout** | 0.43 | 0.65 | 0 |

The timeout exists because lost hosts look like a partition. An authenticated hello shows that they are not lost. In the first run the pair spent
its rows on a model that the majority's then replaced. In the second, `phone` rose from 0.46 after the pair's backlog had entered, which was not traced.

**Left.** A minority that remains on 0.5.0 still trains after its timeout. If the majority of 0.2.0 or 0.3.0 is stopped or idle, the
[estimate of its information](upgraded-information.md) can still lose to the first members'.
