# A confounder that a test cannot remove left `adjacent` edges

Found by an independent test of the statistics, by a model, and known in part.

**Symptoms.** Seven effects of a season, a pandemic, a value with a detection limit, or an ordinal variable with 30 levels formed cliques. The season's own edges were `separated`.
A confounder that only a small substudy held left a false edge.

**Cause.** The bias bound infers the omitted shape from the two highest degrees, and an end had only three. A test without power raised doubt only if its estimate happened to be small.

**Fix.** `shapes.py` finds irregular variables. They use all their polynomials as an end, and edges among their effects are withdrawn. Where ties leave only a quadratic,
it stands for the higher degrees in the bound. An edge is withdrawn if a sparse common neighbour could explain it.

**Cost.** True edges between two effects of a season are `unresolved`: 3.5 a registry.

**Attempts that failed.** A larger tail weight for irregular variables left 12 of 21 false edges of the pandemic, whose sets lacked the variable, and all 21 of the season.
Withdrawing only the edges left wrong marks among the effects, and regressions separated the season from them. Both are now withheld too.
For the shared interaction, regressions given the common causes first, with doubt for other edges at refuted ends, still left 8 of 11 false edges. Doubting all
edges between their children would hit every pair that age and sex cause.

**A cause that is missing by its own value.** Its variance is from its own records, and its effects' covariance from all. `path_shares.py` bounds that error, and that of suppressed levels,
and edges within the bound are withdrawn. In 28 studies of 12 effects, false edges fell from 471 a seed (5000, 5001) to 0 (5100). Four true edges were still `separated` there, against 2 a seed before.
Looking for the mask's shifts after the screen of polynomials left 110 false edges in two seeds where central values were missing.

**A product without main effects.** Its square correlates with each factor's, so that separation is withdrawn.

**Cost** of these rules, the [season's](moderate-season.md) and the [interaction's](shared-interaction.md), on the independent registry of seed 5000: 209 plain edges are `adjacent` instead of 216, and 134 unresolved pairs are false instead of 131.

**Open.** Every pair of an exclusive or is independent, so no moment answer can show it. Tables of all triples could, but their count is cubic; that was not built.
With 60 binary variables, tables of 8 need at least 611 units to cover the 34,220 triples. That exceeds the whole allowance of a study of 120 variables, and the moments favour no triple.
A mediator that no site can release (`missing_mediator_99` at small sites) is a hidden variable, and its neighbours stay `adjacent`.
No answer says what it depends on, so only withdrawing every edge of the study would avoid that (`test_mediator_that_is_too_sparse_to_release_leaves_no_adjacent_edge`).
From 0.9.0 the graph lists it in `latent_variables`, and is the PAG of the others, in which that edge is right.

**Tests.** `tests/accuracy/test_clinical_shapes.py`.

**A confounder at its detection limit** left 4 of 21 false edges on another seed, also in 0.4.0. Its ties give it a small scale, so its top 3% were clipped, and they hold most of its variance.
The bias bound shrinks as other effects join the set, while their shared remainder does not. The clipped share of the variance now counts in `path_shares.py` (`test_confounder_at_a_detection_limit_gives_no_false_edge`).

**A cause whose few extreme values are missing,** found in a sweep, gave 246 false edges in 16 studies. The bound was linear in the odds, but the outer 13% hold half of the variance. With their root, none remains.

**False separations of a cause that is missing by its own value,** 9 in 84 studies, all had other effects of it in the set. `check_proxy_separators` withdraws them.
A first version without limits on the correlations added 1,043 false unresolved pairs to a registry. With them it added 19, and none once it needed two proxies that are not the cause's parents.
Comparing the proxies' mutual correlation with their paths still added 8 to 10. Counting a single proxy withdrew the separations of plain chains.
Exempting pairs that one member nearly explains kept the chains, but also 8 of the 9 errors. A cause now needs three strong neighbours instead.
With that, one proxy in the set suffices: requiring two left the false separation of seed 7103, whose set is one common effect.

**Cost** of these three changes in the independent registries of seeds 8300 to 8302: 0, 4 and 11 more false unresolved pairs, and 2 fewer plain `adjacent` edges in the last. The false claims and the marks are unchanged.

**A mask that shifts no mean,** found in a sweep: with its high and low, or its central values missing, a cause of binary effects counted as missing at random. In 48 studies that left 23 false edges,
and its bias cancelled 3 true ones. Where 3 row-level tests refute moment tests given such a cause, `interactions.py` now withdraws the claims within that bias. 2 false edges remain, and 1 on two unused seeds.
The registry of seed 8303 loses 1 `adjacent` edge and 3 separations, and that of 8304 nothing.

**Open.** Those false edges are too weak for 3 regressions to refute. With only two effects, a common effect can still separate the cause from the other, exactly as a mediator would.
Both are expected failures in `tests/accuracy/test_known_errors.py`.

**Tests** of the last three: `tests/accuracy/test_omissions.py`.

**Expected failure.** `test_exclusive_or_among_24_balanced_variables_is_not_separated` in `tests/accuracy/test_exclusive_or.py`.
