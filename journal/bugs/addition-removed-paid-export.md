# With a spent budget, an addition removed the paid export

**Found by** an independent test, by a model (`addition_removes_site_with_spent_budget.py`).

**Symptom.** The site had no export from the next quarter, and its status asked for nothing.

**Cause.** One cohort's charge was refused because another cohort's patients had already paid more than the lowered budget, and that refused the whole offer.

**Fix.** The lifetime limit applies to the patients of the charged cohort. The offer omits the additions whose rounds they could not pay. The status reports both refusals.

**Test.** `tests/site/lifecycle/test_steward_model.py`, `tests/site/test_waiting_exports.py`.
