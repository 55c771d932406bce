# Clock ballots with few members

**Two members kept different schedules after both clocks were right.** The random fault runs found it. A repair of a clock that was
behind is a forward step, which a learner holds for up to an hour while it votes for its old schedule. With more members the others
outvote it, but one neighbor only ties. A step is now not held if it lands on the time that all neighbors' schedules had before it. A false
step of all clocks at once still is, because no schedule has that time yet.

**Two lying neighbors could claim the absent members in a tally,** which was known from the design. Members that a learner has itself failed
to reach no longer count toward a rival time. In a small roster it dials nearly all members, so that settles it.

In a large roster with most members absent it does not. A learner hears the same frames whether the two
neighbors lie, or truly relay the votes of a majority against a cluster of wrong clocks around it. Only signed votes, which need a new
protocol, or dialing every claimed member would tell the two apart.

One attempt failed (`experiments/small-ballots`): to ignore a tally with two members that the learner has failed to reach. With 20 of 60
members running, liars that claimed all members then moved no schedule. But the rings are public, and liars that omitted one learner's
failed dials moved it and one other. One liar could also void a true tally by adding absent members.

## Signed votes

During a ballot, up to 64 members, drawn by hash, sign their time once per 20 rounds, and each learner
relays that once: 82 bytes and one verification per voter. A tally wins only if its signed votes outnumber the schedule's. With 20 of 60, or 60 of 200, members running, two liars no longer move a schedule.

A signed majority also ends the wait of two ballot epochs, if all neighbors already use that time. A schedule that is an hour behind is corrected within 10 rounds of the first link, instead of 46.

Every learner now loads `cryptography`: 2.5 MB of private memory, and 6 MB that processes share.

| Choice | Why |
| --- | --- |
| The bitmaps stay | A sample of 64 calls 45% against 55% wrongly one time in five. Beyond 64 members, it only has to show half of the schedule's votes, or two thirds of all to end the wait. |
| A vote has a serial number | No time is agreed, so none can date a vote. A learner refuses a number below the voter's last. [Certified versions](certified-versions.md), for which this was built, had an agreed height instead. |
| A quick move needs all neighbors, and no opposing tally | Signed votes alone first sufficed. Replayed ones then proved a majority before the new ones had arrived, backward and, after a repaired date, forward. |
| A vote may be two epochs late | With certified versions and a window of 15 rounds, 100 members on links of 1 s took 280 rounds to one schedule, against 160. |
| Fixed voters | Any member can falsify the reachable set, and a changing draw would depend on the disputed time. |

**Open.** Liars can open a ballot, keep the votes, and replay them once most voters have left. That moves a process that has not seen those votes: a new one, or one that their ballot did not reach. The move is backward, unless most clocks once showed a later time.
It cannot tell them from a majority's whose clocks went back. A challenge in each vote would need a flood per learner.
