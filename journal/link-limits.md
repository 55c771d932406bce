# Limits of links that a peer could evade, and rows lost to latency

Independent testers read the first three from the code and saw the last once. Each has a test that failed before the fix.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Reconnecting renewed the bursts of frames and of full states. | Both limits belonged to the connection. | They belong to the member's slot. | `tests/node/test_link_limits.py`, `tests/gossip/test_link.py` |
| A dialer could keep a link's keys for ever. | Only the dialer had a timer. | The acceptor closes the link after an hour. | `tests/node/test_link_limits.py` |
| Subscribers could delay snapshots. | Any sender of a payload counted toward the majority that must vote. | Only that cycle's neighbors count. | `tests/learning/test_missing_answers.py` |
| With 350 ms of latency, a member was `isolated`, but spent its rows. | Its sums arrived too late for their step, and rows waited only without neighbors. | They wait whenever no neighbor's payload is mixed, and count as skipped after 256 cycles. | `tests/core/test_slow_links.py` |

That wait was once undone, because the observer of `meshwell leakage` mixed nothing, so the audit saw no rows. The observer now echoes
the learner's own sums, which change no average.

Lasting latency is not solved. Each step of the averaging needs the neighbors' previous step, so a round must be longer than the
latency. The rows of the first four cycles, before the learner notices, are still spent.

A tester of this fix delayed only a member's outgoing frames. That member still mixes, so it spends its rows although no neighbor
uses them. It would have to learn from the neighbors' frames whether they mix its sums, which was not tried.
