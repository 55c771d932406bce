# Restoring the tests that had been loosened

Models that reviewed changed tests had [listed them](loosened-tests.md).

| Test | Original limit | Result |
| --- | --- | --- |
| `test_resources.py` | A checkpoint every 50 rounds; the peak memory | Restored. Checkpoints start in one step of the cycle, so an interval of 50 rounds could last 56. The product now rounds it down to whole cycles. |
| `test_sparse_cycles.py` | 6 times the expected frauds | [Restored](sparse-label-guard.md) for a lasting excess |
| `test_studies.py` | -0.002 per run | Restored. After [the calibration's fixes](intercept-evidence.md), the lowest run has -0.0015. |
| `meshwell backtest` | A violation fails it | Restored |
| The backtest's verdict with late labels at epsilon 8 | "Joining helps" | An expected failure: the gain is 0.46% of the loss, and 0.5% is required. |
| A schedule that is ahead after the join, or that all clocks contradict | Corrected in 10 rounds | Restored. A learner waited up to six rounds for its next vote. It now votes as soon as a neighbor has another schedule. |
| A schedule that is behind after the join | Corrected in 10 rounds | An expected failure: a forward step [needs a ballot or a hold](clock-ballots.md). |
| A new alliance's calibration with a label delay of 200 s | Within 20% of the present rate | [An expected failure](rate-before-reports.md), at 0.798 |
| The shift of a rare weight | 0.5, for any target | [An expected failure](plausible-lies.md) |
| `test_floods.py` | Five of eight floods, on one seed | The mean of ten seeds. For each run it is [an expected failure](early-alarms.md). |
| Honest links under attack | None is reported, on any seed | [Fixed](honest-links-reported.md), and tested on seven seeds |
| `test_rollbacks.py` | Any seed | Seeds 0 to 59. Those up to 149 pass too. |
| `test_agreed_steps.py` | Any seed | Seeds 24 to 119 are [an expected failure](agreed-closings.md). |
| The checker's returns of content | None is excused | Restored. The excuse for a return that new sums explain is deleted. |
| The benchmark's missing snapshot | 5 s | Restored, and tested in `test_monitor.py` |

## Not restored

The checker still excuses rounds under a wrong clock with a lost disk, and the spend after a lost start marker. Random faults still omit a
resend with new times after a lost disk. `tests/simulation/test_excused_faults.py` runs each of these without its excuse, as an expected failure.
