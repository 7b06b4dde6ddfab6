# A download over a saved verifier made an intact bundle `FAILED`

**Found by** an independent test, by a model.

**Symptom.** After one dependency changed, the wheel stayed without its requirements.

**Cause.** Only the files that differed were removed.

**Fix.** The verifier stays only if it is whole.

**Test.** `tests/evidence/test_replaced_verifier.py`.
