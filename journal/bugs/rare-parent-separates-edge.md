# A set that only the sites without an effect hold separated its edge

**Found by** an independent test, by a model (`rare_parent_separates_edge.py`). No release had this rule.

**Symptom.** Dose raises potassium by 0.3 deviations at five of eight sites. Only the other three record diet, another cause of potassium. The pair was `separated` given diet.

**Cause.** The search for [separations at several sites](../site-replication.md#separations-at-several-sites) accepted any set without an effect at three sites. Adding diet removed the five sites, and explained nothing.

**Fix.** A set with members that some sites lack is refused if the pair has a notable effect without those members, and that is over twice what one of them explains at its own sites.

**Cost.** In 16 studies with strong site differences, the `unresolved` pairs without an edge rose from 642 to 699, and no `adjacent` edge changed. Refusing for any significant effect gave 801.
The pair is still `separated` if diet is also a strong cause of dose, or if six of the eight sites hold it. The main search did that before this rule too.

**Test.** `test_set_that_only_sites_without_the_effect_hold_separates_no_edge` in `tests/discovery/test_site_replication.py`.

**Still open.** The rule covers only the moment tests of that search. A family test given diet, at the three sites, still separates the pair on 1 of 8 seeds, and `rare_parent_separates_edge.py` exits with 1 on its default seed.
`test_family_that_only_sites_without_the_effect_hold_separates_no_edge` is expected to fail.
