# The test of 500 TLS connections failed on a loaded host

**Found by** a run of the tests beside other jobs.

**Cause.** The test opens 500 connections, and then interleaves their handshakes on one thread. With the learner on the same core, that takes 3 s.
Beside five busy loops it took 18 s, and the learner closed 461 connections, because a handshake may take only 10 s. That limit is intended.

**Fix.** The test is about eviction, so its learner has a timeout of 60 s. The limit of 10 s now applies to the CPU time of both sides together, which other jobs do not stretch as much.

**Test.** `test_500_simultaneous_connections_are_all_served` passed three times under that load, and fails if only 128 handshakes are allowed.
