# A confounder that a test cannot remove left `adjacent` edges

Found by an independent test of the statistics, by a model (method 11 and 13), and known in part (K8, K10).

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

**A cause that is missing by its own value (K10).** Its variance is from its own records, and its effects' covariance from all. `path_shares.py` bounds that error, and that of suppressed levels,
and edges within the bound are withdrawn. In 28 studies of 12 effects, false edges fell from 471 a seed (5000, 5001) to 0 (5100). Four true edges were still `separated` there, against 2 a seed before.
Looking for the mask's shifts after the screen of polynomials left 110 false edges in two seeds where central values were missing.

**A product without main effects (K9).** Its square correlates with each factor's, so that separation is withdrawn.

**Cost** of these rules, the [season's](bug-moderate-season.md) and the [interaction's](bug-shared-interaction.md), on the independent registry of seed 5000: 209 plain edges are `adjacent` instead of 216, and 134 unresolved pairs are false instead of 131.

**Open.** Every pair of an exclusive or is independent, so no moment answer can show it. Tables of all triples could, but their count is cubic; that was not built.
A mediator that no site can release (`missing_mediator_99` at small sites) is a hidden variable, and its neighbours stay `adjacent`.

**Tests.** `tests/accuracy/test_clinical_shapes.py`.

**Open, not traced.** On another seed, a confounder at its detection limit leaves 4 of 21 false edges, also in 0.4.0 (`test_confounder_at_a_detection_limit_gives_no_false_edge`).
