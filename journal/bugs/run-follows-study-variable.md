# `run` failed under `FEDCAUSAL_STUDY`, and a huge `regression` gave status 500

**Found by** an independent test, by a model.

**Symptom.** Exit 4 from its own temporary cluster; a 500 for an index of 2^64.

**Cause.** The local client read the variable. The index had no bound before it was encoded.

**Fix.** The local client names the default study, and the index is checked on decoding.

**Test.** `tests/cli/test_study_variable.py` and `tests/system/test_client_errors.py`.
