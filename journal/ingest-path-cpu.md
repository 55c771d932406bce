# CPU of the ingest path

## Problem

One 300-row request per round cost about 790 µs in the interpreter, from the socket to the durable
acknowledgement: 480 in HTTP, routing and the API, 230 in the core, 56 in the hand-over to the disk
thread and 40 in the maintenance thread. A learner wakes with cold caches, so each distinct function,
type and library costs misses ([cpu-per-round.md](cpu-per-round.md)). The target was 300 µs.

**The target was missed.** The same parts now take about 580 µs in
`experiments/cpu-per-round/profile_functions.py 48`, on a run in which unchanged code was 15% slower.

A second problem was a leak. One callback trained on up to 200,000 durable rows, so under
50,000-row batches a round started up to 44 ms late, and send times showed the load.

## Method

`experiments/ingest-path-cpu/compare_trees.py` runs several source trees as concurrent clusters of
10 to 16 learners on the same two cores of a shared AMD EPYC virtual machine. It times the two
callbacks of a batch: the request, up to the hand-over, and the completion, up to the response. These
include native work, such as JSON parsing and training.

The first version compared whole processes, and showed a gain of 100 µs as a loss of 90. Clusters on
two shared cores differ by several hundred microseconds per round, with the number of preemptions.
The medians of callbacks are steadier, but a gain under about 30 µs is still not resolved.

## Kept

Each cell has four runs. A negative gain is a loss.

| Change | Gain per batch, µs | Gain per score, µs |
| --- | --- | --- |
| Core: structs instead of named tuples and dataclasses, one queue of pending records, and no callback into the learner | 35, -26, 74, -8: not resolved | None expected |
| Hand-over: eventfds instead of a socket pair, one native call to signal and wait, no `call_soon`, and only the batch lane polled | 80, 54, 0, -38: not resolved | None expected |
| API: routes in a dictionary instead of patterns, no `parse_qsl`, no wrapper generator, response heads as prepared bytes, and metrics counted 64 at a time | 110, 71, 95, 108 | 105, 76, 91, 88 |

The hand-over also removed 1.6, 1.3, -1.0, 1.8 and 2.9 of 10 to 13 context switches per round, in
five runs. Before it, the disk thread took the GIL again between its signal and its next wait, just
as the woken loop took it. A batch now costs the loop six system calls: two polls, the read, the
response and one call on each eventfd. The threads still contend for the GIL when the disk thread
starts before the loop's callback has returned.

## Large batches

- Durable rows are trained 4,000 at a time. The completion's eventfd stays readable until the last
  step, so the loop runs rounds and scores in between with no further scheduling code. The write stays
  in flight meanwhile, so no checkpoint contains part of a batch.
- Packing and hashing a batch is one step, because the stored digest covers the whole packed batch.
  For over 4,000 rows it waits for a round that is due within its estimated duration.
- A body of several reads is collected in a `BytesIO`, not joined at the end.

In one cycle of `meshwell leakage traffic --batch-rows 50000`, with the load on the learner's two
cores, rounds were then 2.2 ms late on average and at most 12 ms, against 1.2 and 3.4 ms when idle.
Adding rows to the residuals, which follows the send, and encoding a checkpoint are still one step each.

## Tried and dropped

The patches are in `experiments/ingest-path-cpu/`.

| Option | Gain per batch, µs | Why it was dropped |
| --- | --- | --- |
| Heads and chunks parsed in C instead of httptools (`native-parser.patch`) | 50, 32, 29, 51 | See below. |
| On top of that, the URL split and decoded in C (`native-target.patch`) | 7, 60, 12, 26 | 80 lines of C for about 1% of a round |
| httptools calling `list.append` and `dict.__setitem__`, with no `on_message_begin` (`builtin-callbacks.patch`) | 6, one run | This is an upper bound: it ignores the case of names and the head's limit and timeout. |
| No generator in the handlers or the encoder | -3, and 3 per score, one run | No gain |
| Python's own SHA-256 instead of OpenSSL's | -1, one run | No gain |
| A bare lock instead of `threading.Event` in the maintenance thread | 5 per round, one run | Too small for the less obvious code |

The native parser passed differential tests against llhttp, which found three differences on the
way. One was a defect: it accepted a `Content-Length` trailer. It saves 2% of a round, but the project
would own the framing that a reverse proxy's safety depends on, and it accepts slightly different
requests than the released version. httptools stays, and so do the tests of split input and limits.

Remembering the result of an identical header block per connection was not built. The length and the
sequence change with every request, and the cheaper callbacks above bound the gain.

## Wrong guesses

The profile charges 25 to 30 µs to `on_message_begin` and about 10 to each other callback, yet removing
three of them gained 6. Generators were expected to cost 10 µs, and cost nothing measurable. Much of
a function's time in the profile is probably the first use of interpreter code and allocator pools
after the wake-up, which moves to the next function when this one goes. The changes that showed
removed whole libraries from the path: `re`, `urllib`, a JSON encoding, or llhttp.
