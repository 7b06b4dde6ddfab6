# A forked `Client` returned another process's response

**Found by** an independent test of the clients, by a model.

**Symptom.** In a `multiprocessing.Pool`, a worker got the effect that another worker had asked for.

**Cause.** The processes shared the parent's open connection.

**Fix.** Each process opens its own, at the cost of one handshake.

**Test.** `test_forked_workers_get_their_own_responses`.
