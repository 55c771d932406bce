# A roster of signed cards, and one TLS context per peer

## Problem

Members must authenticate each other with no certificate authority, change the roster without
restarting, and start 1,000 learners on one machine within 25 MB each. The obvious design loads
every member's certificate into one TLS context and verifies every card at each start.

## Start-up cost

One learner, 1,000 members (an 837 kB file), CPU time and added resident memory, three runs on a
heavily loaded 32-core AMD EPYC: `python experiments/roster-and-pinned-tls/measure.py DIRECTORY`.

| Step | CPU, ms | Memory, KiB | Outcome |
| --- | --- | --- | --- |
| Verify all signatures and certificates | 432, 476, 481 | 1,948 | Moved to `build`, `apply` and `doctor` |
| One context with all certificates | 166, 203, 216 | 3,600 | Rejected |
| One listening context and six per-member contexts | 10, 12, 13 | 596 to 660 | Chosen |
| Parse and validate the file | 8, 12, 14 | 1,568 | Kept |

The two changes are independent. Skipping signatures saves about 460 ms per start, and per-member
contexts about 185 ms and 3 MB: together about 11 CPU-minutes for 1,000 learners. The cost of the
first is that a file copied into place without `apply` is trusted.

A client names its own slot in the TLS server name indication, and the server's callback switches
to the context that trusts that member alone. The slot is visible on the network, as the address
already is. The tests confirm that the switch replaces the trust store: a client that names another
member's slot fails.

Parsing goes through plain dictionaries, not straight into structs, so that an error can quote the
value. With warm caches a load takes 5.0 ms, of which 0.9 ms is that step and 1.6 ms is range and
address checks. Neither was worth removing.

## No member can vouch for another

Three independent conditions hold. A context trusts one member. The presented certificate must equal
a pinned one byte for byte. A card's certificate must equal the one that its public key determines
(`CA:FALSE`, a subject that is the key's hash, no expiry). Comparing with a rebuilt certificate
is shorter than a list of per-field checks, and also excludes PEM bundles and copied subjects.

## Roster changes

| Question | Options considered | Choice |
| --- | --- | --- |
| Who signs the file? | Every member; a threshold; nobody | Nobody. Signatures by all let one absent member block a revocation. Members compare a 160-bit fingerprint, which they need for the first version anyway. |
| Default genesis | The builder's clock; the newest card's time | The card's, so that every builder gets the same bytes |
| Slots | Hash of the id; position in the sorted list; assigned once | Assigned once and recorded for former members. Positions shift when a member joins, and the per-slot reachability bytes need a dense range. |
| Key rotation | One version signed by the old key; two versions | Two. With one, the member loses its links to everyone who has not applied it yet. |
| Refusing an older file at start | A mark in the data directory; a minimum in the member file | The member file. It survives a wiped data directory and covers an `apply` while the learner is stopped. |
| `doctor`'s test of a neighbor | A plain handshake; a separate application protocol | A separate one. A plain connection looks like the member's own learner and would replace its live link. The reply also carries the peer's clock and alliance version. |

## Mistakes

- The first reload design refused a change as a whole. An invalid alliance file would then have
  delayed a lowered cap or a block. The valid part is now loaded first, and the error follows.
- `block` first read the member file, changed it and renamed it into place without a lock, so two
  concurrent commands could lose a block. Updates now hold a lock on the file.

## Known weaknesses

- Ring positions are a public hash of the alliance id and the member id. A joining member can try
  ids until it is a chosen member's neighbor on a ring.
- Declared rates and noise multipliers are self-reported. Only the members' review of `diff`
  checks them.
- Two people can build different files with the same version number. Each learner refuses the
  second, but nothing reconciles them if they gave one slot to different members.

## Loading 10,000 members

The file has 8.5 MB. Decoding it to dictionaries and converting those took 0.18 s and retained 18 MB,
because the freed dictionaries were interleaved with the strings that stayed. Decoding straight into
the structs takes 0.07 s and retains 11 MB (one run each). The slow path remains only to name an
invalid key. About half of what is left is the certificates' PEM text.
