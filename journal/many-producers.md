# A full producer table delayed rounds

**Found by** an independent tester of the limits, who saw skipped rounds once.

**Symptom.** While a real learner took 100,000 producers with ids of 128 bytes and cursors of 1,024, 9 of 187 rounds
were late, by up to 0.37 s.

**Cause.** The checkpoint's thread encoded all 120 MB in one call, and verified them in another. Both hold the GIL.

**Fix.** Each producer is encoded by its own call, and `bytes.join` copies the parts without the GIL. A producer's
fields have no bounds to verify. In two runs of the same load, none of 396 rounds was late. The format is the same.

**Test.** `tests/core/test_many_producers.py` compares CPU times, so it does not depend on an idle machine.
