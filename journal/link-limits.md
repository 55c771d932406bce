# Limits of links that a peer could evade, and rows lost to latency

Independent testers read the first three from the code and saw the last once. The last is open, and each of the others has a test that failed before the fix.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Reconnecting renewed the bursts of frames and of full states. | Both limits belonged to the connection. | They belong to the member's slot. | `tests/node/test_link_limits.py`, `tests/gossip/test_link.py` |
| A dialer could keep a link's keys for ever. | Only the dialer had a timer. | The acceptor closes the link after an hour. | `tests/node/test_link_limits.py` |
| Subscribers could delay snapshots. | Any sender of a payload counted toward the majority that must vote. | Only that cycle's neighbors count. | `tests/learning/test_missing_answers.py` |
| With 350 ms of latency, a member was `isolated`, but spent its rows. | Its sums arrived too late for their step, and rows waited only without neighbors. | None; see below. | `tests/core/test_slow_links.py` |

Letting rows wait whenever no payload is mixed was tried and undone. The observer of `meshwell leakage` mixes nothing, so the audit
saw no rows and could not detect missing noise. It would have to send payloads first. The wait also ended after 256 cycles. Each step of the averaging
needs the neighbors' previous step, so a round must be longer than the latency.
