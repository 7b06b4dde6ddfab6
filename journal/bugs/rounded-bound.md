# An upper bound was rounded down, and two quotas did not state their scope

**Found by** an independent test of the web app, by a model.

**Symptom.** 0.015526 read "at most 0.015". The ledger's exploratory quota is for the lifetime and the form's for a snapshot, and neither said so.

**Cause.** The report rounded twice, and explanations rounded to the nearest value.

**Fix.** Both round up, once. Each quota states its scope.

**Cost.** None.

**Test.** `tests/web/test_sentences.py` and `tests/web/test_interaction.py`.
