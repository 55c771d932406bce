# Independent check of the privacy proof and the stated limits

A model that wrote none of the code read `docs/privacy.md` against `privacy`, `core`, `learning`, the
importer and the mechanism's kernel, looking for two streams that differ in one id and break a step.

## What held

Steps 1, 4 and 5 of the proof held on reading. The kernel clamps every value that peers influence, so
the norm bound needs no assumption on them. Exact sums leave only through `close_windows`. No path
was found from the local model or an exact count to a frame, its size or the checkpointed shared
state, apart from the stated effects of timing and overload.

## Faults fixed

| Fault | Fix |
| --- | --- |
| After a wipe or restore, the fence followed the neighbors' clock votes. Votes 11 s behind admitted a report for a labelled row that had been shared. | The fence is never before the own clock's start, and is stored from the own clock. |
| Ids expired by a watermark that was not durable. With a stalled ledger, all clocks far ahead, a resend and a restart, one row entered twice on an intact disk (step 2). | They expire by the durable reservation at most. |
| One row dated `13/01` decided how every `01/02` of its file was read (step 3). | The order needs two cells of the first chunk. Removing the inference would refuse ordinary exports. |
| The default label delay of 7 days omitted the 5 days that nightly reports wait. The test bed gives all kinds one share delay, so no run showed it. | The default is 12 days, and the option's text includes the share delay. |
| The traffic audit dropped trials with a missing frame, which is itself evidence. | They are kept, and a control omits frames. |

The tests of the first four failed before their fixes.

Mean score over the fraud rate in an alliance's first six weeks: the real rule on Poisson sums, one
field, 100 cycles per day, reports after a median of 7 days, one seed.

| Reports' share delay | 7 days declared | 12 days declared |
| --- | --- | --- |
| None | 0.96 to 1.02 | 1.01 to 1.34 |
| 5 days (default) | 0.71 to 0.98 | 0.87 to 1.07 |

So an alliance with live reports must declare its delay. A separate constant lag in the calibration
would fit both, but needs a new field in the alliance file.

## The traffic audit

Rounds of 40 ms on a shared machine. In a separate idle run, 33 of 33 transactions entered the mechanism.

| Learner | Trials | AUC | Standard error | Without synthetic jitter |
| --- | --- | --- | --- | --- |
| Idle | 7,200 | 0.483 | 0.007 | 0.505 |
| Saturated | 1,200 | 0.492 | 0.017 | 0.493 |

The saturated run is too short to confirm 0.52 by itself. The audit reports all three planted leaks.
Adding 20, 50 and 100 us to one gap of the recorded idle trials with a transaction gave 0.55, 0.68
and 0.85. The first does not fail the exit status, so read the AUC too. The observers are passive,
and do not use the clock vote or the flags.

## Left open

- **Open windows are lost** at a restart or a clock jump. A real learner paused for 6, 12 or 30 s
  logs `clock_jumped` too; one paused for 3 s does not. With late labels the longest window is 102
  hours (51 with 7 days declared, 6.4 with labelled rows). By calculation, 1% of crashes per hour
  loses 37% of such a window's rows, and 0.4 to 3% at the median merchant of an untrained model. A
  nightly restart loses most of the longest windows. The cost in gain share was not measured.
- After a restore, reports for earlier transactions are fenced, so the member under-reports for weeks.
- A report for a row sent as labelled and legitimate is never shared. It counts as a duplicate,
  for which `doctor` has no finding.
- One row can still decide whether a file is refused, or whether rows of another date order beyond
  the first chunk are rejected.
- `data infer` derives edges without noise, and a transaction resent after its id has expired trains
  the local model twice. The manual states both.
