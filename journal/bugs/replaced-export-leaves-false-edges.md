# A wrong export that was replaced without a retraction left false edges

**Found by** an independent test, by a model (`tests/cases/plan/replaced_export_leaves_false_edges.py`).

**Symptom.** One of 8 sites, with 42% of the records, had two columns swapped. Its next export was right, by the yearly refresh or by `site replace`. The graph then had 1 or 2 false `adjacent` edges with full support in 2 of 3 seeds, and up to 6 in one process. `run` on the same records had none.

**Cause.** The wrong export had chosen the plan's order and products. `has_lost_sources` compares the names of sites, so the search trusted that plan as if its sources were in service.

**Fix.** If the roster lacks a source cohort, `discovery/outdated_plans.py` compares the plan's slopes with the roster's. Where they differ, a family needs the products of the pair's common causes, and the plan's order must fit as well as a new one. [The design](../plans-that-no-longer-fit.md#sources-that-were-replaced) has the options.
A second test showed the same with two swapped levels of a categorical variable (`replaced_export_with_swapped_levels.py`), so the comparison has those contrasts too.

**Cost.** Such a search takes about a sixth longer. After a wrong export, up to 6 of 27 true edges are `unresolved` until the next plan.

**Test.** `tests/discovery/test_replaced_exports.py`.

**Expected failure.** `test_correction_of_a_wrong_export_leaves_no_pair_unresolved` in `tests/discovery/test_replaced_exports.py`.
