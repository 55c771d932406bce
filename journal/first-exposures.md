# A cold start suspended the measurement of exposures

Found in the project's own [study of the cold start](cold-start.md), which has the gains. Members that connected after genesis
counted as returning from a partition, so exposures kept their initial values for five more cycles each time.

Before cycle 32, a rise of the reachable count no longer suspends the measurement. After 24 cycles with a rising count, the
exposures' error against an undisturbed run fell from 0.42 of the initial error to 0. The test is `tests/learning/test_cold_start.py`.
