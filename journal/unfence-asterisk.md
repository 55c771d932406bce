# Unfencing the producer `*` unfenced every producer

**Found by** an independent tester of the core.

**Symptom.** After `meshwell unfence '*'`, another producer's rows without ids were shared at each resend.

**Cause.** The ledger's marker for all producers was `*`, which is a valid producer id.

**Fix.** The marker is the empty string, which the API never accepts as an id. In records before version 4,
`*` is read as all producers, which is the effect that it had. Refusing the id was the other option, but
would have left a producer of that name without a way to unfence.

**Cost.** Record version 4.

**Test.** `tests/core/test_unfence_scope.py`.
