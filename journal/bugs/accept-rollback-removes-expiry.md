# `accept-rollback` made an expiring admin token permanent

**Found by** an independent test, by a model.

**Symptom.** The token still worked after its expiry.

**Cause.** The caller's identity was created anew.

**Fix.** A known token keeps its expiry. Without `--keep-tokens` it is refused, because its expiry would leave no usable admin.

**Test.** `tests/coordinator/test_operator_commands.py`.
