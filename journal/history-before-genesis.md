# History that was loaded before genesis was skipped

**Found by** two independent testers, of the core and of the operator's tools.

**Symptom.** Founders loaded history while they waited for genesis. With genesis 100 s ahead, 2,862 of
20,000 scheduled rows were skipped, and their ids stayed claimed.

**Cause.** The random times began at the present, but no row is admitted before genesis.

**Fix.** They begin at genesis at the earliest. A retraction is kept correspondingly longer. Genesis is
public, so the proof is unchanged. Live rows keep their own times, and are still skipped if they fall
due before genesis.

**Test.** `tests/core/test_history_before_genesis.py`.
