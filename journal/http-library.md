# aiohttp against the learner's own HTTP layer

## Problem

The member API has about 870 lines of its own HTTP on top of llhttp. A library would be less to audit, and
[the first choice](cpu-per-round.md#the-daemons-design) was made without a measurement.

## Measurement

`experiments/http-library/compare_servers.py` forks 30 servers of each kind on four cores of a busy Xeon virtual machine. Each
gets five bodies of 23 kB per second on uvloop, checks a token and returns a receipt. Two runs, with aiohttp 3.14.5 and no access log:

| | Own layer | aiohttp |
| --- | --- | --- |
| CPU per request, with the system calls, µs | 135, 138 | 445, 462 |
| Private memory of a forked server, MB | 5.3, 5.4 | 7.4, 7.3 |
| Added to a learner that is not forked | | 9.0 MB, and 0.16 s for the import |

## Decision

**The own layer stays.** aiohttp would add a tenth to a learner's CPU time per round, and 2 to 9 MB. The budget for
bodies and the limits on connections would still have to be written. A request wakes the process with cold caches, so the likely cause
is the amount of code that it runs. aiohttp's low-level server, without routing, was not measured.
