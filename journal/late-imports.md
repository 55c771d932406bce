# A lack of descriptors ended a learner

**Found by** a rare failure of `test_reload_deadline.py` on a loaded machine.

**Symptom.** With no free descriptor, the process ended in a round with "Too many open files".

**Cause.** `np.median` imports `numpy.ma` at its first call. The codecs of CSV bodies were loaded late too.

**Fix.** The daemon imports them at its start.

**Test.** `tests/node/test_late_imports.py` records every import of a real learner after its first round.
