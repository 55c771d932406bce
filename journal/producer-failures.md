# A producer's cursor passed a failed batch

**Found by** an independent tester of the clients.

**Symptom.** Of three queued sends of an `AsyncProducer`, the first failed and the others succeeded. The caller
resumed from the cursor, and 100 of 300 rows were lost.

**Cause.** A producer kept no record of a failure.

**Fix.** It keeps its unacknowledged batches in order, also cancelled and refused ones, and sends only the first
of them until `resume()`. That is the contract that the manual already stated. One exception keeps programs
working that correct or bisect an invalid batch: the task that got the refusal may go on. An independent tester
found that `asyncio.wait_for` runs each call in a task of its own, so a batch with the same cursor, or none, may too.

**Test.** `tests/client/test_failures.py`, for four statuses and for cancellations.
