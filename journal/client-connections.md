# Cancelled calls leaked connections, and calls outlasted their timeout

**Found by** an independent tester of the clients.

**Symptoms.** After bursts of calls under `asyncio.wait_for`, every call hung. With 80 threads and a paused
learner, calls took ten times `timeout_s`. `check_reports` retried for a minute.

**Causes.** A request that is cancelled at some steps stays in httpx's pool. The wait for a connection had no
timeout. `check_reports` had the importer's retries built in.

**Fix.** `client/connections.py` does the waiting, and deducts it from the timeout. An asynchronous request has
a transport to itself, which is discarded unless the request completes. `check_reports` retries only if it is
given `retry_timeout_s`.

**Cost.** A burst that needs longer than `timeout_s` on 8 connections now raises `TransportError`.

**Test.** `tests/client/test_failures.py`.

## Stale pools and successive event loops

After a firewall had dropped the state of eight idle connections, the single retry took the next stale
one, so up to four calls failed on a healthy learner. Retrying once per pooled connection would also
work, but after a silent drop each attempt costs a timeout. Any transport error now closes all idle
connections. `httpx.HTTPTransport` cannot close only its idle ones, so the blocking pool now has the
asyncio pool's structure of one transport per connection.

An `AsyncClient` in a second `asyncio.run` raised `RuntimeError`, because its sockets, semaphore and
lock belonged to the closed loop. Each is now created per loop. A `WeakKeyDictionary` would not free
them, since they refer to their loop, so the entries of closed loops are removed at the next new loop.
