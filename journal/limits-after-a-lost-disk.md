# What a learner cannot know after its disk goes back

Reviewers of the proof found these limits. Each has two runs that look the same to the learner and need
different answers. `tests/core/test_open_sharing_bugs.py` shows the first and the last.

| Limit | Run A | Run B | The only answer that is safe in both |
| --- | --- | --- | --- |
| A lost id returns with a new time or kind | The lost disk shared the id. | It shared another id. | Never share again. |
| A delay is raised with the loss | The lost process had a short delay, and shared the row. | It had the present delay, and did not. | Skip one delay of rows at every start. |
| Two copies that never meet | A copy shares the row beyond a partition. | There is no copy. | Share only with a majority that accepts one copy. |
| An image takes back the ledger and the marker | After the image, a process spent more or lowered the cap. | The machine was off. | None: the recorded spend and cap must differ. |

Neighbors cannot store the ids, because whatever they receive must be almost independent of any one row.
A first start also looks like a loss of everything, so the first safe answer means that nobody ever shares.

Neighbors could store a signed spend and cap, which would help while one of them is honest. That was not
built. In the threat model they collude, and can replay the older record.

The second and third limits are trade-offs, not impossibilities. An image looks like an ordinary
restart, so the second answer would drop days of waiting reports at each start. The third stops sharing
in every minority partition, and colluding neighbors could still accept both copies.
