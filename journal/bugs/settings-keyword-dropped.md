# A `thresholds` keyword dropped an earlier `alpha`

**Found by** an independent test, by a model.

**Symptom.** `submit_search(alpha=0.001, thresholds={"min_effect": 0.01})` searched with alpha 0.01. `quorum` dropped an earlier `required_variables`.

**Cause.** `override_settings` applied the keywords in their order, and a group replaced all its fields.

**Fix.** It applies the groups first.

**Cost.** None.

**Test.** `test_keyword_for_a_group_of_settings_drops_no_earlier_keyword` in `tests/cli/test_dropped_settings.py`.
