# The client's HTTP layer

## Problem

The benchmark's load goes through the public client: 5,000 requests a second at 1,000 members, on the
machine that it measures, with hundreds in flight. Members also need a plain blocking client.

## Options

Client CPU time per request, for a 15 kB batch of 300 rows that is already encoded, against a real
learner over a keep-alive connection. Three alternating runs of 2,000 requests, on a 32-core AMD EPYC
virtual machine at a load average of 87:

| Client | Microseconds |
| --- | --- |
| urllib3 | 431, 477, 396 |
| `http.client` | 141, 191, 164 |
| Socket and httptools, blocking (chosen) | 81, 60, 40 |
| The same on asyncio with uvloop (chosen) | 78, 133, 83 |

Encoding the batch from NumPy columns takes another 110 to 140. urllib3 would cost two cores at full
load, and neither it nor `http.client` serves asyncio. httptools was already a dependency of the
learner. One module without I/O builds the requests and parses the responses for both clients. The
price is no support for HTTP proxies or redirects.

## Decisions about correctness

- A connection is closed after a timeout or a cancellation. Otherwise the late acknowledgement of one
  batch would be read as that of the next.
- A producer advances its sequence by one, and ignores the `next_sequence` of a success response. If a
  second process with the same id is ahead, jumping to its sequence would ingest its rows again.
- A producer keeps a fence of its own. The simulator showed that a second disk loss during a resend
  makes the learner lift its fence early, since only the producer knows how far it had once got. The
  sequence alone is not enough, because a resend in smaller batches passes it early, so the producer
  also waits for the content of its last batch. This state is in memory: it does not cover a second
  loss combined with a restart of the producer.
- A producer does not recover from a sequence gap by itself. Only the caller can rewind the source,
  and continuing silently would lose the rows that the learner lost.

## Replaced by httpx

The hand-written HTTP existed twice and had no TLS. The load generator now has its own small client,
so the public one no longer has to be cheap. Each call is one generator without I/O, which a blocking
and an asyncio runner drive over httpx's transports. A one-row score takes about 0.7 ms as the caller
sees it, against 0.2 before, on different days and loads. `Scorer` is the path for callers who mind.
The producer's own fence went with the watermark.
