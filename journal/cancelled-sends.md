# A producer lost or refused batches after a cancellation or an invalid batch

Found by an independent tester of the clients.

| Symptom | Cause |
| --- | --- |
| The cursor was 200 with 100 stored rows. | A coroutine that is cancelled before its first step runs no code, so the producer never knew that batch. |
| Each resend of a cancelled batch was refused. | A cancellation at the lock was recorded without the batch's hash. |
| `send_backlog` dropped a batch, so the documented remedy removed a valid one. | An `OverflowError` of Arrow passed `encode_body`, and the error handler encoded the batch again before it put it back. |
| Under `wait_for`, no batch was sent after an invalid one was removed. | Only the task that got the error could skip it, and each call had its own task. |

**Fix.** The methods of `AsyncProducer` are callable objects, which queue a turn and return the coroutine. The next call records the turns
before it that nobody waits for. It does so in the order of the calls: recording at the time of a cancellation would put a later
batch before an earlier one that fails afterwards. A task that has not started yet looks like a cancelled one, so a call first yields 32 times.
Any error of a column's conversion is an `InvalidBatchError`, and the deque of `send_backlog` counts as a caller.

Priming the coroutine up to a `try` block does not work: Python refuses to await one that is suspended.

A second tester broke the first version twice. Its methods were plain functions, which Starlette's rule runs on a thread and never awaits, so they now have a
coroutine function's attributes. It also refused batches without a cursor that started out of order, which now pass.

**Test.** `tests/client/test_cursors.py` runs 1,000 seeded histories with cancellations, lost requests and responses, invalid batches and restores.

**Cost.** A coroutine of `send` that is created and never awaited now counts as a cancelled batch.
