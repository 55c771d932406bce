# Forked workers got each other's scores

**Found by** an independent tester of the clients.

**Symptom.** With a `Client` that was used before a fork, up to 253 of 4,000 calls returned another worker's response.

**Cause.** The processes shared the inherited keep-alive socket.

**Fix.** The pool starts empty in each process. An `AsyncClient` belongs to its event loop, which cannot be used
after a fork anyway.

**Test.** `test_forked_process_uses_its_own_connection`.
