# A fit on a new graph made an earlier graph `INCOMPLETE`

**Found by** an independent test, by a model.

**Symptom.** After an upgrade, a fit on a new graph entered the bundles of earlier graphs with the same cohorts. No release then verified such a bundle.

**Cause.** Fits were selected by their cohorts alone.

**Fix.** `FitPlan.applies_to` rejects a fit of a later release than the roster's, for bundles, explanations and reports alike.

**Test.** `check_new_fit_is_not_in_earlier_bundle` in `tests/formats/test_stored_formats.py`.
