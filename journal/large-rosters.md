# Costs that grew with the roster

`python benchmarks/large_roster.py` runs one real learner whose roster refuses all connections. One run each, on a shared machine:

| | 600, before | 600 | 5,000, before | 5,000 |
| --- | --- | --- | --- | --- |
| CPU per round, ms | 3.4 | 2.0 | 17.7 | **2.5** |
| Status, kB | 11.5 | 7.2 | 77.5 | **8.2** |
| Refresh of reachability, s (computed) | 9.6 | 4.8 | 48 | **4.8** |

## The search for neighbors

An isolated learner scanned every failed member in every round. A search now ends after 64 members in each direction. A side with 5% of the members then finds a neighbor
in 96% of the directions. Beyond that depth, the probes of a paused learner dial the roster in turn, and the nearest linked member is selected.
The cost: if under 2% of 5,000 members run, they take minutes to find each other, where refused dials took 20 s.

A heap of redials by due time was rejected without a run. With a limit on dials it redials all members equally often, so a heal would link distant ones first.

## Reachability

Frames had one page of 512 slots, and each page took an epoch. The quorum forgets after 11 s, so a large minority went on training.
Frames now carry the whole bitmap, but only when it has changed, and otherwise at 64 bytes per round. Compression would save a kilobyte per round at 5,000 members, by calculation, but runs a decoder on untrusted bytes.
