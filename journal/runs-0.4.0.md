# Full-size runs of 0.4.0

The present figures are in docs/concepts/accuracy.md and docs/reference/performance.md. Unless stated, they are from 04cb732. One later
change, 9e4b590, affects the published scale in an alliance's first 32 cycles.

## Accuracy

Real processes, one run per seed.

| | 4db2ae2 | 04cb732 | Target |
| --- | --- | --- | --- |
| Standard, seeds 0 to 2 | 0.942, 0.937, 0.927 | 0.945, 0.945, 0.918 | A mean of 0.94: missed by 0.004 |
| Card testing | 0.870 | 0.874 | 0.88: missed |
| `uneven` | 0.653 | 0.688 | 0.62 |
| 300 rounds | Not run | 0.752 | 0.77: missed |
| Epsilon 1 | 0.880 | 0.871 | 0.881: missed, and worse |
| 32 members | 0.866 | 0.878 | 0.873 |
| A delay of 20 s: below prompt labels; above held rows | Seed 0 only | 0.035; 0.117 | 0.04; 0.08 |

The surrogate had predicted +0.004 from [separate windows for campaigns](campaign-windows.md). Seeds 0 and 1 gained
that, but seed 2 lost 0.008 against the simulator's 0.926 at 34f6a4b, and epsilon 1 had not been tried. Which of the later
changes costs that is not known. Seed 2 of `uneven` was once 0.064 below the floor's constant, where 0.02 is allowed.

Held rows lose far more on seeds 1 and 2 than on seed 0, so the earlier conclusion from seed 0 alone, that 0.08 is out of
reach, was wrong.

## Cost

1,000 learners for 250 rounds on one quiet 32-core machine, three alternating runs. Each commit has its own load generator.

| | 0.2.0 | 04cb732 | Target | 4db2ae2, 200 rounds, another machine |
| --- | --- | --- | --- | --- |
| CPU per round, ms | 2.59, 2.59, 2.61 | 3.96, 3.70, 3.49 | 2.9 | 4.5 to 5.0 |
| Acknowledgement p99, ms | 10.5, 10.1, 10.8 | 770, 518, 546 | 16 | 5,000 to 29,000 |
| Score p99, ms | 5.6, 4.8, 5.4 | 39, 21, 19 | 8 | 1,000 to 29,000 |
| Rows shared | | 99.1%, 99.9%, 99.9% | 99.9% | 24% to 53% |

The profile is still flat. No part reached its share of the target: see the [request](request-path.md), the [links](link-cpu.md), the
[cycle](cycle-kernels.md) and the [writes](write-costs.md). Parity for ids, the synced log header and the snapshot's own sync each keep
a promise, and raised the bytes written from 25 kB to about 30.

The default run at ccfc12d on one machine had a gain share of 0.943 and no violation.

Against 0.3.0, at 254ec89: 300-row batches saturate at 310,000, 524,000 and 442,000 rows/s against 216,000, 396,000 and 313,000. Private memory
is 44 MB against 40, and 55 against 46 after a restart. Ingesting a file a second time was about half as fast: see [id-store.md](id-store.md#resent-files).

## Random faults

| Commit | Failed seeds |
| --- | --- |
| d6c9ac0 | 6 of 200 |
| 9f53323, with [merged snapshots](merged-snapshots.md) | About 20 of 2,000 |
| 34f6a4b, with the first [scale of stale weights](stale-labels.md) | 79 of 1,680 |
| bbb69c5 | 3 of 600 |
| 04cb732, seeds 100000 to 109999 | 73 of 10,000 |

Twenty of the 73 have a disagreement of 0.15 to 0.25 between 150 and 401 rounds after the heal. Most others are returns of content.
The following five are [fixed](combined-faults.md):

- 105602 breaks P2. The cap is lowered to 1, a bit flips in a file, and a restore follows. The recorded spend falls from 4 to 1.
- 107740 breaks P4. After a wipe, a clock a year behind, a rollback and a damaged segment, resent rows train twice.
- In 100004 the snapshot's round falls from 174 to 166.
- 101521 publishes nothing for 29 s, and 102112 shares no row for 141 s.

All failing seeds:

100004 100009 100148 100192 100207 100347 100450 100719 101070 101079 101107 101178 101517 101521 101529 101573
102112 102215 102243 102263 102533 102706 102708 102970 103036 103073 103092 103115 103228 103549 103603 103609
103623 103683 104034 104105 104257 104259 104503 104644 104684 104688 104909 104925 105073 105199 105316 105416
105507 105602 105709 105716 105971 106228 106293 106444 106969 107557 107590 107607 107724 107740 107749 107917
108049 108169 108661 108847 109057 109077 109341 109359 109669

With 24 of 32 members isolated singly in rounds 100 to 1,000, the worst 1% had 0.854 at round 1,500, against 0.879 without the
partition. That breaks P5's bound of 0.02, which 9fc0110 kept. The commit that lost it was not looked for. One member of 64 that
declares 100 times the median rate and oscillates cost 0.006 in 600 rounds.

### With the [served model](served-model.md)

At 1f0cd36, 20 of the fresh seeds 300000 to 309999 fail, all on P5. None agrees late. None is traced.

- Content returns: 301491 301820 303034 304692 305173 305534 307040 307224 308127 308229
- Gain share falls: 301481 303571 304173 306499 307219 307499 308025 308279 308550. The earlier 10,000 had four of this kind. Four
  of these nine are in rounds 614 to 635, long after the faults, so the expiry of retained weights is the suspect.
- The round falls: 302084

## Power loss on real machines

At a499baa, 300 learners with a label delay of 5 s ran on six machines. Four lost power at once, and two were later cut off for 28 s.
The checker found no violation in 340,514 releases and 24.6 million ids. Restarted learners acknowledged after 2.2 s at the median, and
the acknowledgement p99 after the heal was 17 ms.

## Overload at the start

A host whose learners were still connecting at genesis stayed overloaded for the whole of a 70 s run, at 4.6 ms per round against 3.2 on a
host that was ready. A cold start cost each learner 550 ms of CPU time, of which 250 were handshakes and 120 were TLS contexts.
[Serial dials](link-cpu.md) address the first. The contexts remain.

## The sample with striped ids

Its writer's local model scores 0.0082 for rows whose fraud rate is 0.01, and 0.0079 after a restart. The older samples are within 0.0015.
That assertion was therefore not extended to the new sample, which is compared with its own recorded scores.
