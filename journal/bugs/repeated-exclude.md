# `--exclude A --exclude B` released A

**Found by** an independent test of the clients, by a model.

**Symptom.** The command exited with 0, and A's summaries were released.

**Cause.** The option kept its last value.

**Fix.** Every occurrence counts, also of `--variables`.

**Test.** `tests/site/test_steward_decisions.py`.
