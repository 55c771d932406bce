# Two running copies of one member

## Problem

The watermark makes each instant happen once per process. Two processes with one key and one feed
each share the same rows. One has to stop, but a neighbor that could merely say "you have a twin"
could stop any member. A restarted learner's predecessor must not count as a twin either.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| A majority of neighbors reports two processes | A member with one neighbor, or colluding ones, can be stopped |
| Neighbors echo an authenticated round or time | A replayed claim of a predecessor with a fast clock stops an honest restart |
| Ask each neighbor periodically over its own connection | Doubles the TLS handshakes when a partition heals |
| **Neighbors echo authenticated nonces in the link hello** | No clock, no trust, and no byte per round |

A claim that contains our nonce and is not ours was made while we ran. Two copies dial the same ring
neighbors and replace each other's links, so the hellos that carry the proof happen by themselves:
five at one neighbor. The nonce seen is kept per neighbor, or a liar could overwrite it with replays
and suppress the detection. A learner also dials its own advertised address, once a minute if that
leads to itself.

On real processes, one run each, the later copy stopped 0.02 s after its start through the member's
address, and after 5.3 s through one common neighbor.

## Decisions

- **The later copy leaves the network but keeps scoring.** After a failover the later copy is the one
  in production, and a paused original that wakes up must not take card authorization down.
- **An HMAC, not a signature.** Only the member verifies its claims, and the learner then loads no
  X.509 code. The first design keyed it by the private key alone. A member may use one key in two
  alliances, where a liar in both could relay claims between two honest learners, so the key is bound
  to the alliance id. During a rotation the older key is used, which a stale standby also has.
- **Nonces expire after a minute.** Two copies of a memory image start with the same nonce.

Copies with no common neighbor and no route to each other are not detected.
