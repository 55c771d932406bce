# Members that accept no connection

## Problem

Many credit unions cannot open an inbound port. Two such members cannot link, and with a third of the members like that, a ninth of a hash ring's links would join two of them.

## Options

| Option | Assessment |
| --- | --- |
| Keep the rings, and let such a member skip the others | A third of its links are one-way: the member that it reaches has selected a nearer one. The averaging keeps a sum only over mutual links. |
| Rings of the members with an address, and four more links for each other member | Members with an address get 8 links on average, and often more than the limit of 8. |
| Relays | A third party carries the frames, and needs its own flow control. |
| **Move each such member to the next free gap between two members with an address** | Every link is mutual, and the degree stays 6. It needs at least as many gaps as such members. |

Only the last was built. The others were rejected by these calculations.

## Design

The card's address is empty, so no format changes and the declaration is signed. Whether a port is open depends only on the member file.
A member with an address skips an outbound-only one that has not dialed, as it skips a failed one. The rings are ordered before a member's own blocks are removed, or a block would move other members.

## Results

With a third of 24 simulated members outbound-only, the gain share after 550 rounds was 0.898 and 0.854, against 0.891 and 0.862 (seeds 11 and 12, epsilon 16). After the scenario `combined`,
both had 0.897 and 0.860. 60 random fault seeds from 9700000 had no violation, nor had two runs of `meshwell bench --members 24 --outbound-only 0.34 --faults combined`.

## Cost

- While the member between two outbound-only ones is down, each of them has a one-way link to the next member. Mixing it in return would let any
  outbound-only member claim more links, so it stays a subscriber.
- A stopped outbound-only member cannot be probed, so it counts as [silent](stopped-members.md). To leave such members out of the quorum was rejected: a side with most members could then pause.
- The neighbors' echoes still reveal two copies, but the dial of the own address does not.
