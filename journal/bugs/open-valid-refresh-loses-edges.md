# A valid refresh makes true edges `unresolved`: open

**Found by** an independent test, by a model (`tests/cases/plan/drifting_refresh_loses_edges.py`).

**Symptom.** One of five sites refreshed with one slope of 0.7 instead of 0.2. The graph then had 27 of 41 true edges `adjacent`, in 2 of 2 seeds. A fresh run, release 0.11.0 and a refresh with the same slope had all 41. No claim was wrong.
A change of 0.2 at that site lost no edge.

Smaller losses need no drift. In one process, five clinical studies of 51 variables refreshed three sites with other patients of the same population.
Three of them lost up to 2, 5 and 8 of about 115 edges, against the same search without the comparison. In the four that were also run with a limit of 0.04 instead of 0.02, that limit lost none.

**Cause.** The fix of [false edges after a replaced export](replaced-export-leaves-false-edges.md) outdates the families of a changed regression's child and of all its members. Their edges then need products that a plan for linear relations does not have.
The comparison also gives a slope of 0 to a parent that only the new summary proposes, so a borderline parent counts as a change.

**Options.** Outdating only the child lost 5 edges instead of 14 in one process, and passed `test_replaced_exports.py`. It was not run on other wrong exports.
Ignoring a proposed parent whose slope is under 0.04 was not tried. Undoing the fix would trade these abstentions for false edges.

**Test.** `test_valid_refresh_loses_no_edge`, an expected failure.
