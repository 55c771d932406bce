# Stalled uploads, Upgrade offers, TLS and the Kafka example

## Two stalled uploads blocked a scope for 61 s

The 64 MiB budget of a scope was charged by `Content-Length`, so two heads with no body filled it.

| Option | Why not, on paper |
| --- | --- |
| Charge received bytes only | Two uploads that stop one byte short still fill it. |
| A short idle timeout | One byte a second defeats it, and it ends slow uploads that harm nobody. |
| When full, refuse the oldest upload | Three large uploads on a slow link refuse each other in turn for ever. |
| **Charge received bytes. When full, refuse those under 64 KiB per 0.5 s first, then the newest** | Chosen: the oldest live upload always ends. |

A refused upload's memory is freed at once and the rest of its body is discarded, so no connection has
to reach into another.

## Upgrade offers

httptools treats any `Upgrade` as accepted and skips the body. The connection now parses the head a
second time without that header, so that llhttp still does all the framing. Java's default
`HttpClient` was tried once; the suite uses `curl --http2`, which needs no JDK.

## TLS

An event loop reports a TLS connection only after its handshake, so silent sockets would have escaped
the connection limit and used up the descriptors. The server therefore accepts by itself and bounds
pending handshakes. TLS has no half-close, which the refusal of a large body had relied on.

`RLIMIT_CORE` does not stop a dump that the kernel pipes to a collector, so `meshwell run` also clears
the dumpable attribute. That hides `/proc/PID/smaps` from the same account, so the test bed's forked
learners, whose memory is measured, keep it.

## The Kafka example

0.2.0's example read a file and trusted the learner's cursor alone. On a recreated topic that has
grown past the cursor, that skips rows silently. The group's offset alone skips what a restored
learner lost. With ids, rereading is free, so a partition starts at the lower of the two. A first draft
rewound only the partition that got the 409, which left idle partitions, usually the reports, unsent
after a wipe. The tests use librdkafka's mock broker; no real broker was run.

## A test of punctuality that the machine cannot fail

`expect_rounds_on_time` failed whenever the test machine stalled for two rounds. A longer window would
have been a looser limit, and CPU time alone would miss a blocking call on the event loop. The test now
samples the loop's thread from `/proc`, and excuses a late round only if the thread was neither
computing nor blocked. A learner that computes or sleeps for 110 ms per round fails it.
