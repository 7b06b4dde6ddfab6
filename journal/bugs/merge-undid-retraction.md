# A merge undid a retraction

**Found by** an independent test, by a model (`merge_undoes_retraction.py`).

**Symptom.** A retraction in a restored directory was discarded by `site recover`, which showed an empty list.

**Cause.** The merge kept one side's records, and a local retraction only if no snapshot was left.

**Fix.** Retractions are a set that a merge unites and applies to both sides. They cause no conflict.

**Test.** `tests/site/test_history.py`, `tests/site/lifecycle/test_steward_model.py`.
