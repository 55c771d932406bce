# Skipped rounds made the next ones costlier

## Problem

A host that had begun to skip rounds kept skipping at a load that it had carried before, and its members disagreed by up to 0.95.

## Causes and changes

| Cause | Change |
| --- | --- |
| A learner that had skipped a round requested full states only once in 150 rounds. So it served an old snapshot for up to 30 s, and assessed its neighbors' leading votes in every cycle. | That limit is removed. Each link's own limit of one state per 25 rounds remains. |
| Each assessment built a second `InformationFilter`, and took about 4 ms. | It adopts the vote in place and restores the state, in 1.1 ms. |
