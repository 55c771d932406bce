# Signed alliance versions

Each roster change needed every operator to run `apply`, and nothing was signed. At 5,000 members, a revocation would never be complete.

## Design

An **update** is a difference between two versions, with the fingerprint of the result, signed by over half of the approvers.
`gossip/update_exchange.py` moves updates, a thread verifies and stores them, and the existing watcher applies the stored copy.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is signed | The difference and the result's fingerprint | Only the fingerprint: a peer could attach false differences to real signatures, and each would cost a pass over the roster. |
| What names the base | Nothing. A difference fits every base that gives the signed fingerprint. | The base's fingerprint: one update could then not join two branches. |
| Transport | A second kind of frame, sent only when a link opens or the version rises | A connection per transfer, which cannot reach an outbound-only member. A version in every frame, which costs bytes in every round. |
| Source | Every neighbor that is ahead, at once | One at a time: a tenth of the members are dishonest, and each could stall a transfer. |
| History | One file per version in the data directory | In the alliance file: 10,000 updates would take about 13 MB in every learner. |
| Storage of the result | Checked copies in the data directory and beside the start marker | Replacing `alliance.json`, which the service unit makes read-only. |
| A declined version | It is held, but relayed, and its withdrawals apply as blocks. | Applying a part: the result has a version number, but no version's fingerprint. Stopping there: one declined change would delay every revocation. |
| Two versions with one number | The threshold is a majority, and `sign` keeps a record. A member keeps its first. | Waiting to see whether a second arrives delays every revocation, and proves nothing in a partition. |

A peer can cause one verification per 50 rounds: at most 16 signature checks, before any work on the roster. It can get one chunk of 8 KiB per round.
A relay could have padded an update to 1 MiB with false signatures, so only valid ones are kept.

## Measurements

`python -m tests.simulation.update_spread --seed S` runs the real overlay and exchange without models. A tenth of the members forge or stall, and 1% fall silent.
Every member waits for the measured verification and reload, and for a whole polling interval.

| 5,000 members | Verification, reload | In effect at 50%, 99% and all |
| --- | --- | --- |
| Seed 1 | 0.22 s, 0.12 s | 7.0, 7.8 and 8.6 s |
| Seed 2 | 0.10 s, 0.05 s | 5.6, 6.2 and 6.2 s |
| Seed 3, with `--slowdown 10` | 1.1 s, 0.6 s | 11.6, 14.8 and 14.8 s |

`python -m tests.cli.test_signed_updates 12 40 SEED`, for seeds 1 to 3, published 40 versions with random approvers to 12 real learners. After each, one of ten was killed or paused,
while those ten ingested 433,700 rows in all. One more was down for all 40, and one was revoked. No status showed a version going back, no row was lost, and all that remained reached the last version.

## What failed

The first such runs failed in `create_update`: two lists of approvers in different orders are equal as dictionaries, so the difference omitted them, but their fingerprints differ. Names must now be sorted.

## Limits

A member that joined or lost its disk has only later updates, so it cannot serve one that is further behind. The other neighbors can. Each applied version ends the mutes, like any new roster.
