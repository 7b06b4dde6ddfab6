# Wrong claims that remain, and why

Each of these known faults of release 0.10.0 was examined again. Each open one has an expected failure, except the wrong marks in small studies.

| Fault | State |
|---|---|
| Paths that nearly cancel | No fix is possible. With normal variables, a triangle whose two paths cancel has the distribution of a collider. A rule that withholds the wrong marks withholds those of every collider. [Six rules](bugs/weak-edges-decide-the-order.md) traded one for the other |
| A derived variable cancels a direct effect | The same. Given age and creatinine, sex has about no effect on death, so the graph in which it acts through creatinine alone fits as well, with one edge fewer. Only a prior on the derived variable's effect could tell them apart |
| A change of equipment within one export | Fixed if a site with power lacks it, as with 3 of 4 changed sites. Otherwise [no fix is possible](site-replication.md#what-remains) |
| No site holds the separating set | Reduced. The seed that showed it passes. In 60 further studies of `test_unheld_sets.py`, false edges fell from 3 of 680 to 2 of 627, which is no significant change |
| The test across sites separates weak edges | Unchanged. [Four stricter rules](method-review-of-0.10.0.md#the-test-across-sites) each listed 50 to 90 pairs for one edge. Those 60 studies have 21 separated edges of 2,788, against 20 |
| A score that nearly sums its inputs | Its [separations](bugs/score-is-separated-from-its-effects.md) and [the edges of its main input](bugs/main-input-takes-derived-edge.md) are fixed. A rare false edge of another input remains |
| An exclusive or among many balanced variables | [A limit](unmodelled-terms.md#an-exclusive-or): every pair is independent, and the triples exceed the budget |
| A weak edge beside a common effect; a hidden factor behind 150 variables | Fixed: [the first](bugs/weak-effects-in-planned-search.md), [the second](bugs/hidden-factor-loses-edges.md) |
| The manual's advice to search at most 300 variables | Removed with the [rule for tests without power](tests-without-power.md), under which 1,000 variables have 0.3% to 0.8% of their clear edges `separated`. No page says any more that 1% is out of reach |
| Nearly deterministic networks | Unchanged since [three failed attempts](bugs/nearly-determined-ends.md) |
| Wrong marks in small studies | See below |

## Wrong marks in small studies

The attempt used 120 linear studies with 15 variables, three hidden causes and 60,000 records at three sites.

| Rule for a fact | Marks | Wrong |
|---|---|---|
| Unchanged | 2,046 | 2 (0.10%) |
| A separating test within 2 deviations instead of 3 | 1,850 | 2 |
| Four times the strength | 1,668 | 0 |
| Sixteen times the strength | 1,007 | 0 |

These studies are within the limit of 0.3%. The earlier rates of 1.1% and 1.3% rest on 2 and 5 marks, and one wrong fact often gives several.
Four times the strength would cost 189 right marks for each wrong one, so the rule stays.

Ten clinical studies of 40 variables had shown 0.5% and 2.2%, from 2 and 4 marks. About 155 development studies from seed 1801 have 11 wrong of 6,400 marks (0.17%) at the price of a run, and 4 of 2,700 (0.15%) at the quarterly price. So that excess was chance, and no rule changed.

## The clear edges at 500 million rows

Release 0.11.0 had 88.8% `adjacent` with seed 1413, and release 0.10.0 about 93% with seed 601. **The guess that a rule had lost four points was wrong.** The same study was searched with both methods, at 400 times the rho and a noise floor that is about 20 times lower.

| Seed 1801 | Clear edges | Release 0.10.0 | Now |
|---|---|---|---|
| 120 variables, 3 million rows | 369 | 350 | 345 |
| 300 variables, 10 million rows | 893 | 821 | 816 |

At 300 variables, eight edges were lost and three gained. Three of the eight failed a challenge, four a check of the sites, and one its unadjusted test.
Half of the unconfirmed clear edges fail a challenge, mostly an edge of age whose challenge adds a selectively recorded effect of the other end. That moment test's lack of fit covers the edge, and a root has no causes whose separations could contradict the set. Tiers exclude those sets.

A higher rho alone is no stand-in for more rows. With the default floor, 2,500 times the rho gave the pairs of rare conditions larger errors than the default rho, and 72% `adjacent`.
