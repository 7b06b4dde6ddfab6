# A set that only the sites without an effect hold separated its edge

**Found by** an independent test, by a model (`rare_parent_separates_edge.py`).

**Symptom.** Dose raises potassium by 0.3 deviations at five of eight sites. Only the other three record diet, another cause of potassium. The pair was `separated` given diet.

**Cause.** A test given diet has only the three sites, and nothing asked whether diet explains what the other five show. A first fix covered only the search for [separations at several sites](../site-replication.md#separations-at-several-sites), and not the deciding tests or the challenges.

**Fix.** `discovery/checks/excluded_sites.py` examines every separation whose pair keeps half of a notable effect in the pooled matrix. The sites that lack a member are tested given the members that they hold, and the holders given the same set.
A notable effect must be under 1.2 times that of the holders. The factor grows to 2 if the holders' effects differ. Otherwise the pair is `unresolved`.

The 200 edges below have a random slope, 1 to 5 holders among 5 to 12 sites, and in half of the studies diet is a cause of dose too. All 100 such pairs without an edge stay `separated` under each rule.
The last two columns are from seeds 1 to 80 of `check_site_differences.py --traits all`.

| Rule | `separated`, of 200 edges | True edges `separated` | `unresolved` without an edge |
|---|---|---|---|
| Before | 147 | 15 | 3,682 |
| A factor of 2 | 58 | 12 | 3,809 |
| A factor from 1.2 to 2, and 2 for one holder | 5 | 12 | 3,972 |

On 200 unused seeds that rule separated 16 edges, each with one holder. So one holder now gets the factor 1.2 as well. All 16 are then `unresolved`, and their twins without an edge stay `separated`.

**Cost.** Those studies list 8% more `unresolved` pairs without an edge, and a further 2% with that last change (20 seeds). They need 2% more tests. A narrower case mix at the holders gives the same answers as an edge at the other sites.
An edge under a fifth of the path through diet can still be `separated`.

**Test.** `test_set_that_only_sites_without_the_effect_hold_separates_no_edge` and `test_family_that_only_sites_without_the_effect_hold_separates_no_edge` in `tests/discovery/test_site_replication.py`.
