# Wrong claims that remain, and why

Each of these known faults of release 0.10.0 was examined again. Every one still has an expected failure, except the last and the one for unheld sets.

| Fault | State |
|---|---|
| Paths that nearly cancel | No fix is possible. With normal variables, a triangle whose two paths cancel has the distribution of a collider. A rule that withholds the wrong marks withholds those of every collider. [Six rules](bugs/weak-edges-decide-the-order.md) traded one for the other |
| A derived variable cancels a direct effect | The same. Given age and creatinine, sex has about no effect on death, so the graph in which it acts through creatinine alone fits as well, with one edge fewer. Only a prior on the derived variable's effect could tell them apart |
| A change of equipment within one export | Fixed if a site with power lacks it, as with 3 of 4 changed sites. Otherwise [no fix is possible](site-replication.md#what-remains) |
| No site holds the separating set | Reduced. The seed that showed it passes. In 60 further studies of `test_unheld_sets.py`, false edges fell from 3 of 680 to 2 of 627, which is no significant change |
| The test across sites separates weak edges | Unchanged. [Four stricter rules](method-review-of-0.10.0.md#the-test-across-sites) each listed 50 to 90 pairs for one edge. Those 60 studies have 21 separated edges of 2,788, against 20 |
| A score that nearly sums its inputs | Its [separations are fixed](bugs/score-is-separated-from-its-effects.md), and a rare false edge remains |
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
