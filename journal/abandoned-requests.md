# Requests that waited for the disk locked out scores

Found by three independent testers:

- During a disk stall with 40 producers and 8 replicas, scores and `/healthz` got no response after 92 s.
- After 384 timed-out requests for `?model=ID`, every live score got 429.
- With an open SQLite reader on `models.sqlite`, exports timed out and replicas went stale.

**Causes.** Each queue could hold 384 waiting requests, and three queues could wait for the disk, against 512 connections. A client's
timeout looks like a half-close, so its connection stayed busy. Scores of earlier models shared the queue and the body budget of live
scores. A download waited for the history without a limit, and each waiter repeated SQLite's busy timeout of 5 s.

**Fix.**

- Only three queues wait for the disk: ingest (384), downloads (32), and the history's other users (64). No live score is in them,
  and each queue has its own body budget.
- At the limit of connections, a half-closed one is evicted first.
- A download waits for the history for 2 s at most. Its write continues, and concurrent requests share one write.
- SQLite does not wait for a lock, since the write is retried each second.

A request is not cancelled at a half-close, because HTTP clients may half-close and still read. So an abandoned large score request
still runs to its end, interleaved with the others, and within its queue's 64 requests and 64 MiB.

**Test.** `tests/node/test_abandoned_requests.py` floods every route that waits for the disk, with clients that stay and that leave.

**Cost.** The 33rd concurrent download, or the 65th score of an earlier model, gets 429. If the learner crashes during a stall, a replica can
have a model that the history lacks, as it already could on a full disk.
