# A refused effect was reported as an outage

Found by a trial of the product, by a model.

**Symptom.** On a cluster, `effect` retried for 31 s, said that no replica served the request, and exited with 3. Offline it named the cause and exited with 2.

**Cause.** A worker sends the name of its error's class, and the replica knew `InputError`, but not its subclass `EffectRefusedError`. So the status was 500.

**Fix.** The worker sends the nearest base class that the replica knows, which covers every other subclass too. The web app was not affected, because an explanation turns the refusal into a notice.

**Tests.** `tests/web/test_refused_effects.py`.
