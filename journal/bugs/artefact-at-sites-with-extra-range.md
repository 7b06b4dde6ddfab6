# An artefact at the sites with a further level or period gave a false edge

**Found by** an independent test, by a model (`error_at_sites_with_extra_range.py`). No release had this rule.

**Symptom.** Severity causes creatinine, which causes potassium. Two of six sites mismeasure creatinine, and only they have the highest severity. Severity and potassium were `adjacent` with a support of 1. So was a date, if those two sites had a longer history.

**Cause.** The [rule for absent levels](absent-level-counts-against-edge.md) omitted the four other sites. It did not check that the effect lies in the level or the period that they lack.

**Fix.** `independence/effect_locations.py` omits a site only if the other end's mean, at the site with the clearest effect, fits a function that is constant over the omitted site's range. For a date, the profile must agree.
The counts are from generated steps, windows and ramps in a date, at 2 to 4 of 8 sites of 30,000 or 60,000 records, on the tuning seeds.

| Check for a date | False edges | True edges `adjacent` |
|---|---|---|
| None (one seed) | 24 of 24 | 24 of 24 |
| No site is omitted | 2 of 48 | 1 of 48 |
| Polynomials, ridge 0.12 | 7 of 48 | 31 of 48 |
| Polynomials, ridge 0.18 | 5 of 48 | 16 of 48 |
| The profile alone | 4 of 48 | 16 of 48 |
| Polynomials with a ridge of 0.05, and the profile (chosen) | 6 of 48 | 43 of 48 |

On another seed, the chosen check gave 3 false edges of 24, and 19 of 24 true ones. Two of those three are ramps that begin in the last quarter of the shared range, so nearly all of their effect lies outside it. The third is [another bug](polynomial-at-few-sites.md).

**Cost.** The edge stays `unresolved` if the pair has another path within the shared range, if the effect of an ordinal level is under about 0.1, or if the clearest site has no profile of the date.

**Test.** `test_artefact_within_the_shared_range_gives_no_edge` in `tests/accuracy/test_site_ranges.py`.

The rule for dates was [then removed](absent-period.md).
