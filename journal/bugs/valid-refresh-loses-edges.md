# A valid refresh made true edges `unresolved`

**Found by** an independent test, by a model (`tests/cases/plan/drifting_refresh_loses_edges.py`).

**Symptom.** One of five sites refreshed with one slope of 0.7 instead of 0.2. The graph then had 27 of 41 true edges `adjacent`, in 2 of 2 seeds. A fresh run, release 0.11.0 and a refresh with the same slope had all 41. No claim was wrong.
A change of 0.2 at that site lost no edge.

Smaller losses need no drift. In one process, five clinical studies of 51 variables refreshed three sites with other patients of the same population.
Three of them lost up to 2, 5 and 8 of about 115 edges, against the same search without the comparison. In the four that were also run with a limit of 0.04 instead of 0.02, that limit lost none.

**Cause.** The fix of [false edges after a replaced export](replaced-export-leaves-false-edges.md) outdated the families of a changed regression's child and of all its members. Their edges then need products that a plan for linear relations does not have.
The comparison also gave a slope of 0 to a parent that only the new summary proposes, so a borderline parent counted as a change.

**Fix.** A regression has changed only if one member's slope differs by 40% of the larger of its two values, and by 0.02, or by 0.04 for a new parent. Only the child and such members are outdated.
The plan chooses products by the ranks of the slopes, which a smaller drift barely moves.

**Options.** Outdating only the child, for any change, lost 5 edges instead of 14. Undoing the earlier fix would trade these abstentions for false edges.

**Result.** Eight clinical studies refreshed three sites each. Against no comparison, their 24 graphs lost 7 `adjacent` edges before, at most 2 each, and now lose 3, at most 1 each.
In 48 corrections of a wrong export with 24% to 45% of the records, neither version has a false edge, and 13 instead of 110 true edges are `unresolved`. That includes the [fix for recoded causes](site-with-swapped-levels.md).

**Cost.** A wrong export that moves no slope by 40%, such as a reversed coding in under a fifth of the records, no longer outdates a plan.

**Test.** `test_valid_refresh_loses_no_edge`.

**Expected failure.** `test_valid_refresh_with_a_large_slope_change_loses_no_other_edge` in `tests/discovery/test_drifting_refresh.py`. A change of -0.8, -1.5 or 3 at one of five sites leaves 4 true edges `unresolved`. A fresh run confirms them.
