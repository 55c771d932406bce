# Peer transport

The scripts are in `experiments/peer-transport/`. All runs shared a 32-core virtual machine whose load
average was 15 to 60. CPU times moved by half with that load, so compare figures within one run.

## TCP or datagrams, six links or four

With small frames, a link costs system calls and not bytes. The guess was that AES-GCM datagrams would
save 14% of a learner's I/O, and that TCP's ordering would hurt under loss. Both were wrong.

`compare_transports.py`: 48 processes in two network namespaces, 80 ms round trip, MTU 1500, frames of
2 kB. The variants alternate 12 times in one run per loss rate. The kernel had no netem, so `wirefilter`
adds the delay and loss. Each cell has the frames that arrived by the next round, and the error after
eight rounds of plain averaging.

| Variant | CPU per round, us | No loss | 1% loss | 5% loss |
| --- | --- | --- | --- | --- |
| **TCP, six links** | 738 to 752 | 100%, 0.0162 | 99.3%, 0.0178 | 96.1%, 0.0242 |
| Datagrams, six | 766 to 784 | 100%, 0.0160 | 98.9%, 0.0189 | 94.4%, 0.0263 |
| TCP, four | 650 to 657 | 100%, 0.0176 | 99.3%, 0.0194 | 96.0%, 0.0258 |
| Datagrams, four | 679 to 695 | 100%, 0.0178 | 98.9%, 0.0204 | 94.4%, 0.0293 |

A frame is two datagrams but one TCP send, and TCP retransmits some losses within the round. Datagrams
would also need a second open port and a record layer of our own. `sendmmsg` was not tried.

Four links save 0.09 ms. But the update rule averages with momentum, and then eight rounds among 1,000
members leave an error of 0.0045 on four links, against 0.0015 on six (`compare_degrees.py`). Six stay.

## CPU and the roofline

`measure_links.py`, 60 real learners, three runs, each followed by `benchmarks/floor.py 60`:

| Part of a round | us |
| --- | --- |
| Six reads and decryptions | 212, 301, 338 |
| Six encryptions and sends | 152, 215, 245 |
| Decoding and link state | 85, 123, 132 |
| Overlay and clocks | 53, 75, 81 |
| Reachability and encoding | 40, 57, 61 |
| **All links** | **542, 772, 856** |
| `floor.py`: frames of 1.7 kB, one request and one sync, with no logic | 1,001, 1,070, 1,227 |

The target of 400 us is missed. Sockets and TLS are two thirds of the cost and by themselves reach the
target. Running the overlay, clocks and reachability once per cycle could save at most 15%, and would
delay the detection of clock jumps. `Frame` as a `msgspec.Struct` in place of a named tuple saves about
15 us in encoding, which is within the noise of the total (597, 770 and 856 us before).

## CPU at a heal

In 0.2.0 a learner redialed all of its missing members at once. A heal completed every dial in flight, at
every learner and from both ends, and the extra CPU came to 10 to 15 ms per link opened. Now a learner with
four neighbors redials one member at a time, the lower slot dials first, and handshake steps alternate
with other work. The three changes were measured only together.

`measure_heal.py`: 64 real learners in two sites, 80 ms round trip, 1% loss, one run per row. The rows
have no event time, which takes this version through its costlier path for unfenced rows.

| Scenario | Version | Links opened per learner | CPU before; in the worst second | Ack p99, ms |
| --- | --- | --- | --- | --- |
| Halves, 10 s after the heal | 0.2.0 | 7.6 | 1.0%; 6.0% | 10 |
| | Now | 4.8 | 1.5%; 2.8% | 10 |
| The same on three contended cores | 0.2.0 | 7.8 | 1.5%; 5.6% | 612 (60 before) |
| | Now | 5.1 | 2.3%; 3.8% | 848 (322 before) |
| An island of 8, on those cores | 0.2.0 | 13.1 | 1.5%; 7.9% | 21 (11 before) |
| | Now | 8.5 | 2.2%; 6.5% | 214 (163 before) |
| Flapping every 5 s, for 40 s | 0.2.0 | 43.2 | 1.3%; 8.8% | 14 |
| | Now | 39.2 | 2.2%; 8.7% | 7 |
| | Now, keeping unselected links for 15 s | 24.5 | 2.3%; 8.5% | 11 |
| The same at a load average of 40 to 60 | 0.2.0 | 40.9 | 1.3%; 7.5% | 45 (26 before) |
| | Now | 44.4 | 2.3%; 8.4% | 356 (110 before) |
| The same on three contended cores | 0.2.0 | 44.3 | 1.5%; 8.8% | 1,350 (24 before) |
| | Now | 39.7 | 2.3%; 5.8% | 479 (144 before) |

The burst at one heal is smaller; with flapping it is not. Acknowledgements stalled only where learners
competed for cores, and there the baselines differ too much to show a gain. Keeping unselected links
saves handshakes but no latency, so they still close after 2 s.

## The roster's size

Nothing in a round iterates over the roster, and a frame's header is 95 bytes at any size. Memory is not
flat: each learner holds the roster's ids, rings and limits.

| Per learner, one run each | 1,000 members | 3,000 | 10,000 |
| --- | --- | --- | --- |
| Whole simulated learner, `small` workload (`measure_scale.py`): bytes per round | 3,073 | 3,076 | Not run: about 14 GB |
| CPU per round; memory | 670 us; 634 kB | 1,015 us; 797 kB | |
| Links, overlay and clocks alone (`measure_overlay_scale.py`) | 55 us; 78 kB | 61 us; 203 kB | 72 us; 397 kB |

All learners share one process, so the CPU figures include its cache misses, which grow with its size.

## An upgrade

`check_upgrade.py` upgraded six real learners of 0.2.0, three at a time. In between, both groups were
active and reached three members, and `doctor` named each old neighbor and the two networks. Each upgraded
learner kept its row count and spend, its round did not fall, and its log scores moved by less than 0.001.
