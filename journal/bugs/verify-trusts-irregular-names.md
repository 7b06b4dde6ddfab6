# `verify` accepted another graph from the same answers

**Found by** an independent test, by a model.

**Symptom.** A bundle without withheld sites passed with a forged `irregular_names` and the graph that follows from it.

**Cause.** The verifier used the manifest's list even where the answers determine it.

**Fix.** The list fails the check unless a site of the roster is withheld.

**Test.** `test_irregular_names_are_refused_without_a_withheld_site` in `tests/evidence/test_verification.py`.
