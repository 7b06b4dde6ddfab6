# Sites that lack a period count against its effect

**Found by** an independent test, by a model. Open.

**Symptom.** The effect of a period that half of the sites' dates do not reach is `unresolved`, because the sites disagree. Release 0.10.0 confirmed it.

**Cause.** A site without the period lacks the polynomials that show the effect, and counts as a site without the effect.

**What was tried.** The [rule for absent levels](absent-level-counts-against-edge.md) covered dates too. Its [best version](artefact-at-sites-with-extra-range.md) confirmed 19 of 24 true edges on an unused seed, but also 3 of 24 false ones. Without the rule there were none of either.
A false edge is worse than an abstention, so the rule for dates was removed. `experiments/absent_periods.patch` restores it.

A second attempt let a family decide, since its learned shape is the same function at all sites. The sites without the period then have errors of 0.1 to 0.3 for an effect of 0.25, and the odds were 0.003 to 2.3 for 2 to 4 of 8 sites.
An offset that only the sites with a longer history have, outside the others' dates, gave 0.002 to 0.9.

**Why the evidence cannot decide.** Those two studies have the same records: no other site has a patient in the period. Any rule that confirms the effect confirms the offset, which is [a false edge](polynomial-at-few-sites.md).

**Test.** Two cases of `test_only_the_sites_with_a_period_judge_its_effect` in `tests/accuracy/test_site_ranges.py` are expected to fail.
