# After a change of dictionary, additions waited for the next period

**Found by** an independent test, by a model (`removed_variable_defers_additions.py`).

**Symptom.** 5,000 added patients did not count from February to December.

**Cause.** They were frozen under the waiting export's dictionary, and joined the export in service only if that defined all its variables alike.

**Fix.** They join it without the variables that differ. The export keeps the later dictionaries, which a recovery needs to read those files.

**Cost.** The added patients lack a removed or redefined variable until the next full export.

**Test.** `tests/site/test_waiting_exports.py`, `tests/site/lifecycle/test_steward_model.py`.
