# Open: sites that lack a level count against its effect

**Found by** an independent test, by a model.

**Symptom.** One of four wards shifts y by 0.6 deviations, and 4 of 8 sites of 80,000 records have no such ward. For 9 of 10 seeds the edge is `unresolved` with support 0.2, because "some show the dependence and others exclude it". No site excludes it. Release 0.10.0 has the edge as `adjacent` for all 10, so this came with the [replication check](../site-replication.md).

**Cause.** A family test has one cell for each site. A site without the level still gets an estimate there, of about 0, so `minority_odds` counts it as a site without the effect. If each site lacks another ward, the moment test raised the same objection for 2 of 4 seeds; that was not traced.

**Fix.** None yet. A site that lacks the levels with most of the tested contrast should have no estimate.

**Test.** `test_effect_of_a_level_that_half_of_the_sites_lack_is_adjacent` in `tests/accuracy/test_open_site_differences.py` is an expected failure.

**A period too.** Since [the fix for nonlinear artefacts](nonlinear-artefact-of-one-site.md), an effect within a period that half of the sites' dates do not reach is `unresolved`, for 3 of 3 seeds. That fix stays, since its bug gave a false edge. `test_effect_of_a_period_that_half_of_the_sites_lack_is_adjacent` is an expected failure.
