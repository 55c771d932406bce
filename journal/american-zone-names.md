# Times with an `America/` zone were refused

**Found by** an independent tester of the importer.

**Symptom.** `2026-12-01 14:35:03.000 America/Chicago` got "an hour above 12 contradicts AM".

**Cause.** The suffix's first two letters were taken for AM.

**Fix.** They are not, if the rest of `America/` follows. No other zone's name starts with AM or PM.

**Test.** `tests/importer/test_zone_names.py` reads every regional name.
