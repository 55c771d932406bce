# One host's wrong date erased its members' stored transactions

**Found by** an independent tester of histories under faults.

**Symptom.** Two of five members started on one host without its network, with a date 200 days ahead. After 30 s their transactions, card history and ids had expired, and all new rows were late for 200 days.

**Cause.** A start took any time for true once one neighbor had shared it for 15 s. It became the watermark, by which everything expires.

**Fix.** A time that is over 10 minutes beyond the ledger's needs most of the roster for those 15 s. Without them it must last for its own length, like a step of a running clock.

| Option | Verdict |
| --- | --- |
| Wait while the quorum is lost | That ends after 6 minutes, and a refused connection counts as a stopped member. |
| Limit only the expiry, by the uptime | The watermark would still stop all sharing until that date. |
| Hold the step for at most an hour | A host can be without its network for longer. |

**Test.** `tests/core/test_wrong_date.py`.

**Cost.** A minority that restarts after over 10 minutes, while the others stay away, shares nothing for as long as it was down. Removing the absent members from the alliance file ends that.
A wrong date on most members still looks like a long outage, but [deletes little](wrong-date-on-most-members.md).

**A running host.** The same rule covers a forward step, which the schedule follows after an hour. But it applied only to a process that had started on a ledger with a time,
so a member's first process confirmed the step with one neighbor, and then shared nothing until that date. The test of such a step found this. The rule now applies from the first agreed time on.
