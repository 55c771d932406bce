# The main job breaks the bound on disagreement when a campaign is learned in one step

**Open.** Found by the main job on seed 141, without a fault. Two of three runs after the work on overload had a disagreement of 0.176 and 0.168 in round 2,800, against a bound of 0.15.

**Cause.** In the second of them, the update of round 2,798 raised one weight from -0.6 to 2.3. The test bed asks the members for their snapshots between rounds 2,798 and 2,802.
62 members answered with the earlier snapshot. All of them were asked within the first 0.7 rounds, while they were publishing the later one.

The size of that step depends on the noise. In a run at `85ff0c8a`, the same weight was between -0.66 and 1.01 in that sample, with a peak disagreement of 0.10.
The update rule has not changed since, so this is probably no regression. But none of three runs at that commit broke the bound in that round.

**Not fixed.** Members never publish at the same instant, so only a limit on the move of a snapshot bounds the disagreement at all times.
The expected failure of [a late large step](listener-lag.md) shows the same kind.
