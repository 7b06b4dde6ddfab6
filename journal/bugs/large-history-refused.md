# With a large dictionary, a restored backup undid a withdrawal

**Found by** an independent test, by a model (`large_dictionary_loses_withdrawal.py`).

**Symptom.** With a dictionary of 9 MB, the coordinator refused every history, and `site withdraw` reported success.

**Cause.** The padding had the uncompressed size of each copy of the dictionary, against a limit of 8 MiB.

**Fix.** Definitions are stored once, compressed, and outside the padding. The limit is 23 MiB. `site withdraw` fails if its history is refused.

**Cost.** The sealed history has version 6.

**Test.** `tests/site/test_history.py`.
