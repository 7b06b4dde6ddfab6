# A correction in the first 14 days of a quarter answered the retracted export's plan

**Found by** an independent test, by a model (`january_correction_answers_retracted_plan.py`).

**Symptom.** The largest of six sites retracted an export with two swapped columns, and corrected it on 5 January. The graph kept 3 false `adjacent` edges with full support. A correction on 20 January left none.

**Cause.** While refreshed exports wait for the other stewards, `_select_exports` allowed no new plan. A correction has no previous export with which it could wait, so it answered the plan in service, and stayed on it until the next export.

**Fix.** A retracted source renews the plan in those days too. The refreshed sites still wait with their previous exports.

**Cost.** The correction is the only cohort of its plan if the others then refresh together.

**Test.** `test_correction_gets_a_new_plan_while_refreshed_exports_wait_for_the_others` in `tests/coordinator/test_steps.py`.
