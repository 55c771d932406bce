# Clock ballots with few members

**Two members kept different schedules after both clocks were right.** The random fault runs found it. A repair of a clock that was
behind is a forward step, which a learner holds for up to an hour while it votes for its old schedule. With more members the others
outvote it, but one neighbor only ties. A step is now not held if it lands on the time that all neighbors' schedules had before it. A false
step of all clocks at once still is, because no schedule has that time yet.

**Two lying neighbors could claim the absent members in a tally,** which was known from the design. Members that a learner has itself failed
to reach no longer count toward a rival time. In a small roster it dials nearly all members, so that settles it.

In a large roster with most members absent it does not, and this remains open. A learner hears the same frames whether the two
neighbors lie, or truly relay the votes of a majority against a cluster of wrong clocks around it. Only signed votes, which need a new
protocol, or dialing every claimed member would tell the two apart. Neither was built.

One attempt failed (`experiments/small-ballots`): to ignore a tally with two members that the learner has failed to reach. With 20 of 60
members running, liars that claimed all members then moved no schedule. But the rings are public, and liars that omitted one learner's
failed dials moved it and one other. One liar could also void a true tally by adding absent members.

`tests/gossip/test_small_ballots.py` has five cases that failed before, and the open one as an expected failure.
