# A rare condition that one site releases left strong edges unresolved

**Found by** tracing why [200 small sites](../tests-without-power.md#why-200-small-sites-confirm-so-little) confirm few edges. Open.

**Symptom.** With 1,000 variables, 210 pairs were `unresolved` only because no site held them with a possible separator. 209 were true edges.

**Cause.** A condition of 2% passes the count gate only at the largest site, which lacks a third of the variables. `check_unobserved_variables` took each correlation that no site measures to be as large as 1, so one such condition could explain every edge among those variables.

**Fix.** An unmeasured correlation is at most what the prevalences allow: the Fréchet bound for two binary variables, and a shift of 3 standard deviations for one.
With 200 variables at 200 sites, 14.8% of the clear edges are `adjacent` instead of 13.2%, and none is false. That was measured before the next condition.

The bound applies only if most records of the other variable are at sites that have a column for the condition, so that the count gate shows it to be rare there too.
Without that, an independent test, by a model, got a false edge in 12 of 12 searches (`common_cause_is_rarer_at_its_site.py`): the one site that recorded a common cause had a prevalence of 2% or 5%, and the others 10% to 30%.

**Rejected.** Treating such a condition as hidden, like one that no site releases, would confirm all 209 edges, and the false one.

**Cost.** None in the other studies. The condition on the columns costs 2 of 58 `adjacent` clear edges with 200 variables at 200 sites (seed 1701).

**Tests.** `test_rare_condition_that_only_another_site_releases_leaves_a_strong_edge_adjacent` and `test_effects_of_a_condition_that_is_rarer_at_the_site_that_records_it_are_not_adjacent` in `tests/accuracy/test_low_power.py`.

The bound was [then removed](empty-column-bounds-common-cause.md), so the first of these tests is expected to fail.
