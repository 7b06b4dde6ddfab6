# Sites that lacked a level or a period counted against its effect

**Found by** an independent test, by a model.

**Symptom.** One of four wards shifts y by 0.6 deviations, and 4 of 8 sites have no such ward. For 9 of 10 seeds the edge was `unresolved`, because "some show the dependence and others exclude it". So was the effect of a period that half of the sites' dates do not reach.
Release 0.10.0 had both as `adjacent`, so this came with the [replication check](../site-replication.md).

**Cause.** A site without the level or the period has an estimate near 0, or lacks the polynomials that show the effect. Both counted as a site without the effect.

**Fix.** `independence/value_ranges.py` omits such sites from a test, if two or more sites show the effect, all of those have the level or the period, and no site that has it excludes the effect.
A first version also omitted them from the moment tests of categorical variables. That hid the sign that a separating set lacks the level's only sites, and separated 8 true edges in 140 studies.

**Cost.** An artefact within the level or the period looks like its effect, and [one outside it](artefact-at-sites-with-extra-range.md) needed a further check. A level of one site alone still gives `unresolved`. Continuous variables other than dates are not compared, since their units may differ.

**Test.** `tests/accuracy/test_site_ranges.py`.

The rule for dates was [then removed](absent-period.md), so that part is open.
