# The release gate, disagreeing clocks and stored windows

## The problems

All were reproduced on real processes at 75f0767.

| Fault | Result |
| --- | --- |
| None | `commit_release` accepted round 10^9 on an empty ledger: `core` passed the authorization down as a boolean |
| A clock 4 s off | No sharing at all, for as long as it lasted |
| Isolation | Every row that fell due was skipped |
| Any restart | All open windows lost: campaign merchants scored 1.01 times the others, against 14.5 |
| A clean restart | 200 reports with one time lost, and `skipped` stayed 0 |
| An isolated start 60 s ahead, a repair, an older disk | Rounds fell from 478 to 177 |
| `unfence`, rows 26 hours ahead, a wipe | Shared at a random time, and again at their own |

## Stored windows

The design stores each window with the first cycle in which it may close. The obvious reading, that
each checkpoint stores the present plan, is unsafe. Checkpoint A holds a sum until 10:00 and a later
checkpoint B until 12:00. Restore A at 09:00: the sum is released at 10:00. Restore B at 11:00: it is
kept, and released again. So a hold is replaced only after it has passed. One process runs at that
instant, and only its descendants have the sum afterwards.
`test_no_order_of_checkpoints_and_restores_releases_a_row_twice` draws such orders.

Holds are Unix times of the agreed clock and not cycle numbers. A schedule that is a year off for a
moment would otherwise hold a window for a year.

A hold forbids an early close, which the rule wants when a weight becomes uncertain. Periodic
checkpoints therefore hold only windows that outlast the next checkpoint. A crash loses the rows since
the last checkpoint anyway.

## Reports with one time

Spreading reports by a hash is not enough for a short delay: a restart cost the rest of the
reservation, up to 5.8 s, which is more than the whole spread of a 10 s delay. Two other ideas failed
on paper:

- Deferring the rows that fall due during an outage. A process cannot know that no other one ran
  during the outage from an older disk.
- Letting a resend reclaim a skipped id. After a rollback, "skipped" includes rows that were shared.

What was built: the spread, and a last ledger record at a clean stop with the exact watermarks and
round. A clean restart then skips its downtime, at most a cycle, and 2 s.

## Clocks

Wrong first attempts, each caught by an existing test:

- Fixing the start at the later clock once. A clock that is a year ahead for a moment then stops
  sharing for the life of the process. Every reading is a valid bound, so the start is their minimum.
- Moving the watermark to that start at once, which empties the buffer. Rows are skipped as they fall due.
- The median nearest to the own clock, between the middle two votes. With two neighbors right and
  two a year ahead, it confirms any clock. It must be one of the votes.

## Round numbers

Replaced by [a later rule](isolated-starts-and-quick-restarts.md). An isolated start sees a disk from time T0 and a clock that says T1. Either the disk went back, and it
must publish at T1 or later, or the clock is wrong, and numbers near T1 would repeat after a later
rollback. No rule is right in both cases. The learner follows its clock within 250 rounds of the stored
round, and waits such an error out. Beyond that it continues from the stored round. An older image,
started without any neighbor, thus serves its old model under its old round, which also keeps an export
from replacing a newer model.

The ledger's offset stays, against the design. It now arises only if the alliance's schedule itself
ran ahead, and without it a wipe after that would repeat numbers.
