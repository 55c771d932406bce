# The test of 500 TLS connections failed on a loaded host

**Found by** a run of the tests beside other jobs.

**Cause.** The test opens 500 connections, and then interleaves their handshakes on one thread. With the learner on the same core, that takes 3 s.
Beside five busy loops it took 18 s, and the learner closed 461 connections, because a handshake may take only 10 s. That limit is intended.

**Attempt.** A timeout of 60 s for the test's learner, with a limit of 10 s on the CPU time of both sides, passed under that load. An independent
reviewer showed that it is looser: a stall that uses no CPU would pass. So `test_500_simultaneous_connections_are_all_served` is unchanged, and needs
a third of a core.
