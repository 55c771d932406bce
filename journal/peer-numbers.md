# Neighbors' numbers reached the disk and the clock unchecked

An independent tester of the core found three bugs with mock members on real processes.

| What the neighbors sent | What happened | Cause |
| --- | --- | --- |
| Most shifted `schedule_round` by 1e14 | The learner acknowledged rows, and never started again after a kill. | A batch's `arrival_s` follows the schedule, and its bound was checked on decoding only. |
| Most sent `schedule_round` 5e18 | It synced a ledger record that no start, audit or restore could read. | The same, for `reserved_round`. Wall clocks were limited before they set the schedule, and neighbors' schedules were not. |
| The only one sent `wall_s` -1e308 | The process ended. | `AgreedClock` rounded an infinite quotient. |

## Fix

- The decoder refuses a `schedule_round` beyond 2^44, in the header or the release, and a `wall_s` beyond 1e11. It drops a
  tally beyond 2^44 and keeps the frame, because an honest member of 0.4.0 relays any tally.
- A learner adopts no schedule over 1e11 s from genesis. That is well inside the decoder's bound. With equal bounds, liars
  could move a learner to the edge, and its honest neighbors would refuse it a moment later.
- `encode_record` decodes what it has encoded, so every writer fails with `StorageError` before it stores a record that
  a reader would refuse.
- A hello's claim with deeply nested arrays no longer raises `RecursionError` in the handshake's task. That was read from the code.

The other fields were already bounded: sequences by the count of frames sent, bitmaps by their length and the roster,
`hop_count` by 24, indexes by the parameter count, information by 1e12, and every value of a code is valid.

## Directories that are already damaged

The readers now accept every round and time that 0.4.0 could derive from a 64-bit schedule round. A replay replaces an
`arrival_s` beyond 1e12 by the ledger's last time. Round numbers continue from the stored one, however large. Lowering it was
rejected: with a shift of 1e14, or just under 2^62, the learner had already published such rounds.

## Tests and cost

`tests/core/test_peer_numbers.py` has all neighbors send extreme values, singly and in seeded combinations over every field,
and then restarts and audits the learner. 18 of its 42 cases failed before the fix. Each stored record is decoded once more, on
the writing thread; that cost was not measured. The frame's layout is unchanged.
