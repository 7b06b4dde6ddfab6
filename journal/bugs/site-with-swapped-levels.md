# A large site that codes a common cause differently gave false edges

**Found by** an independent test, by a model (the first graph of `tests/cases/plan/replaced_export_with_swapped_levels.py`).

**Symptom.** One of 5 sites, with 44% of the records, had two levels of `genotype` swapped. Four effects of its product with age then had 6 false `adjacent` edges with full support.
A reversed binary, ordinal or continuous variable did the same. So did a season with opposite phases, in 16 of 120 draws.

**Cause.** The variable's effects cancel in the pooled matrix, which four steps read. It was not proposed as a parent. Its products ranked last, and had a contrast that fits no site.
A product that a family did have cancelled in the pooled fit, so it widened no moment test. And the family's lack of fit, which is measured in the pool, missed what each site's damped slope leaves.

**Fix.** `moment/discordance.py` finds the variables whose correlations differ more between the sites than their pooled size. Such a variable can become a parent, and its families get up to 15 further products, with every contrast.
Their effects are measured at each site. `checks/discordant_causes.py` leaves an edge of two of its effects `unresolved` if those products could give it.

**Options.** Each row adds to the one before. The 60 studies have five types of cause, continuous or binary effects, and 30% to 50% of the records at the recoded site. Half have three further common causes.

| Option | False edges | Studies with one |
|---|---|---|
| None | 292 | 55 |
| The further products | 152 | 38 |
| The variable as a parent | 88 | 24 |
| An edge needs a dependent family with those products | 32 | 13 |
| Instead, an edge must exceed the products' path, measured at each site | 0 | 0 |

- Judging each pair's correlation by itself flagged 25 of 39 variables of a study whose sites differ. Judging all of a variable's correlations together flags its ward, and rarely another.
- Treating an unmeasured product as unbounded, for any two variables that correlate with the ward, cost 45 of 728 clear edges there. The check now needs links to both ends, and assumes the largest measured product.
- Aligning each site's coding before pooling was not tried. A family's coefficients would then be twice as far from the recoded site's.

**Result.** On 60 unused seeds, false edges fell from 292 to 12. Those are in two studies whose reversed levels had similar effects, so that the cause was not discordant.
Opposite seasons give no false edge in the same 120 draws, and 39 fewer true edges are `unresolved`.
A refresh that introduces the wrong coding under an earlier plan gave 6 false edges in 30 studies, and now gives none.

**Cost.** The false edges mostly become `unresolved`, not `separated`. Nine studies of `check_site_differences.py` have 682 instead of 684 of 728 clear edges `adjacent`, with other noise. The stored answers of 48 clinical studies lose 1 of 8,154.

**Open.** With the fix for [products of weak causes](product-of-a-weak-cause.md), 1 of 60 further studies still had 6 false edges. It was not traced.

**Test.** `tests/accuracy/test_discordant_causes.py`, `tests/accuracy/test_opposite_seasons.py` and `test_site_in_service_with_swapped_levels_gives_no_false_edge`.

**Expected failure.** `test_cause_with_permuted_levels_at_two_sites_gives_no_false_edge` in `tests/accuracy/test_open_false_edges.py`. It has 1 to 5 false edges in each of 6 draws.
