# Two sites that refreshed on different nights never shared a plan again

**Found by** an independent test, by a model (`tests/cases/plan/plan_histories.py --variant two_sites`).

**Symptom.** Each refresh got a plan of its own, so every family test had one site or a substitute. More pairs were `unresolved`.

**Cause.** A plan is renewed when half of the sites are not its sources, and each of two sites is half.

**Fix.** A single new export answers the committed plan if that was renewed in the export's period, and sources with a quarter of the records have answered it. The follow-up from fewer answers would be a poor plan for a large site.
Applying the rule to several simultaneous exports was rejected: they are enough for a plan of their own, which has more current sources.

**Cost.** The second site's export is not a source of the plan that it answers. If the first site has under a quarter of the records, the two still get separate plans.
In a prototype of the rule, six nights of two-site clinical studies had 609 confirmed edges against 588, and 244 `unresolved` pairs against 289. One night lost 4 edges. None had a wrong claim.

**Test.** `test_two_sites_that_refresh_on_different_nights_share_a_new_plan_in_each_period` in `tests/coordinator/test_steps.py`.

**Expected failure.** `test_two_sites_share_a_plan_if_the_small_one_refreshes_first` in `tests/discovery/test_plan_histories.py`.
