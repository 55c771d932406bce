# Converging merges return a weight to an earlier value

**Open.** Found by the project's own random fault runs, in seed 9500354. One member's snapshot of round 362 had exactly the probed content of round 348.

**Cause.** All nine disks had gone back, and two members had been wiped. Three members then took a step of 0.03 to 0.05 in one weight, and
six took none. While members recover, a merge takes the mean of all votes but the two extreme ones. That converges, but not monotonically at
each member: one went from 0.0073 to 0.0059 and back. States are sent in steps of 1/2048, so the return was exact, and no other probed weight changed meanwhile.
The gain share was 0.008 throughout.

**Not fixed.** None of these was built:

- A higher weight for the own vote slows every merge. A member whose neighbors move in opposite directions at different times still goes back and forth.
- Withholding small changes from the snapshot moves the same return to its threshold, and the stored snapshot is also the state after a restart.
- Finer steps would make the return inexact, which would only hide it from the checker.

**Test.** `test_converging_merges_never_return_a_weight_to_an_earlier_value` is an expected failure. It has only the merges, so it does not depend on the seed's noise.
