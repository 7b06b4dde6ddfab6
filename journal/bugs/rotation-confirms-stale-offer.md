# Under a new token, one study's offer confirmed the outdated offers of all others

**Found by** an independent test, by a model.

**Symptom.** A further study's graph used a site whose withdrawal had been refused under the old token.

**Cause.** All studies share the pinned key, and that alone marked the offers as confirmed.

**Fix.** A new token marks each study's offer as unconfirmed. After a plain rotation the evidence follows the stored offer meanwhile.

**Test.** `tests/coordinator/test_operator_commands.py`.
