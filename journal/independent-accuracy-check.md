# Accuracy on generators that the simulator does not share

## Problem

Every accuracy figure came from the project's simulator, which was also used for tuning: many variables, millions of rows, and
weights screened against cancellation. A first trial looks different: 3 to 8 sites of 5,000 to 100,000 rows, 4 to 30 variables,
and whatever mechanisms its author writes down. `testbed/accuracy_cases.py` has 106 such generators in plain NumPy, written
without reading the simulator. `python -m benchmarks.independent_accuracy` scores a default search against their DAGs, with its
own separation code.

Seeds 1, 2 and 101 to 108, and networks 10 to 51, were used to find and fix faults. The results below use others.

## Faults and fixes

### 1. Small studies left their row-level allowance unused

Three- and four-variable studies had false `adjacent` edges that a row-level test removes, but none was asked: the selection
was tuned on false edges that are weak.

| Null, 215,000 rows | Moment effect | Row-level effect |
|---|---|---|
| Both effects share a product of two causes | 0.44 | 0.002 |
| Ordinal cause, 30 levels with irregular effects | 0.29 | 0.000 |
| Mediator missing by its own value | 0.16 | 0.001 |
| Panel missing by its cause | 0.11, inconclusive | 0.003 |
| Step effect | 0.054 | 0.017 |

A search of up to 40 variables now fills the least allowance with tests of undecided keys and of edges in triangles.
The first version made three new faults, each of which lost strong edges:

- A regression called an effect of 0.16 to 0.39 independent, by its misfit or for lack of power. A removal now needs a bound
  under 0.15 and no significant effect above 0.04. If the test only contradicts the moments, the pair is `unresolved`.
- At 5,000 rows a site a regression is blind to a U-shape (0.008 against a moment effect of 0.37). It no longer overrules a
  nonlinear moment effect, unless values are missing, since selection puts false effects in those cells. That exception
  was a precaution: its own gain was not measured.
- Given a duplicate column, a residual is spline error and looks independent, so both copies lost their edges. A regression now
  removes nothing if a conditioner nearly fixes an end. That gave up the chain with correlation 0.99, which it had solved.
  Applied to tables too, the guard cut Alarm's F1 from 0.94 to 0.84, so tables are exempt.

On arbitrary tables, the true separator had often been too noisy to count against the pair's weakest moment effect. Comparing with
the same key's moment effect, up to 0.06, and with half the margin, cut false `adjacent` edges from 33 to 15 in 18 networks.
Doubling a table's rho gave 12, but `discrete_network` fell from 0.992 to 0.961 with half as many tables, so the cost stays 1.

### 2. Cancellation lost a seventh of the edges of dense linear networks

At 25,000 rows, separating tests in a dense neighbourhood have upper bounds of 0.05 to 0.28. Among many sets one cancels an edge to
within that, and about two thirds of those sets held a descendant. The check in `search-cancellation.md` reads ancestors from marks
that the missing edge has already corrupted. `search/ordering.py` reads them from the sparsest causal order instead: stepwise parent
selection by the same tests, and moves of one variable at a time.

| 144 networks of 8 to 20 variables, tuning seeds | False, with unresolved | Missed | Wrong marks |
|---|---|---|---|
| No order | 97 | 354 | 260 |
| Restoration, one start | 126 | 251 | 198 |
| Two starts | 98 | 253 | 178 |
| Four starts, in a later version whose two starts gave 90, 252 and 168 | 88 | 248 | 170 |

- Both starts stopped at local optima in chains, above all under tiers: 29 false restorations in 60 sparse networks. A third start by
  maximum cardinality on the skeleton left 4.
- Missing values bias the order. False edges in five small `missing_panels` studies rose from 2 to 10, so such pairs are not restored.
- Stricter conditions for a restoration (no inconclusive set; an effect above the upper bound) removed at most 2 false edges and lost 5 to 10 true ones.
- Each batch is a log entry. `fedcausal run` took 7.9 s instead of 4.8 s at 30 variables, and 18 s instead of 5.6 s at 60, on a loaded
  32-vCPU machine. Hence the limit of 40 variables.

The order also checks triples whose separating test is imprecise. On 108 networks:

| A triple is dropped if | Wrong marks | All marks |
|---|---|---|
| Never | 141 | 1,832 |
| The order disagrees on collider or non-collider | 73 | 1,656 |
| Also: the order joins its ends, and a collider's null effect is not clear | 63 | 1,639 |
| Also: the order joins its ends, and the separating set is not empty (chosen) | 37 | 1,515 |
| Also: the order lacks one of its edges | 35 | 1,495 |

### 3. The norm bound correlated independent causes

Records beyond the bound are scaled down. With few variables they are all extreme in one direction, and noise hides the thin tail of the
histogram that sets the bound. Every site has the same bias, while the noise averages out. Share of 20 seeds with a false dependence
between the two causes, at 12 sites of 5,000 rows:

| Bound | Y-structure | Exact sum | Margin of the test |
|---|---|---|---|
| As it was | 15% | 80% | 0.016 |
| Tolerance down to 0.3 | 10% | 25% | 0.017 |
| Plus 6 variances | 5% | 15% | 0.018 |
| Plus 12 variances | 0 | 0 | 0.019 |

Plus 12 everywhere cost about 30 of 2,400 edges in networks of 8 to 20 variables. The margin is now 64 over the variable count, at most 12,
and shrinks above 10,000 records.

### 4. A tied value collapsed a variable's scale

With 84% of the values at a ceiling, the refining histograms narrowed to the tie and all quantiles ended within 0.14 of it. The
variable became an indicator, and left a false effect of 0.4 as a conditioner. Outer quantiles now come from the last grid that resolved
them, and set the scale. A column of zeros and one other value gets their distance as its scale.

### 5. Smaller changes

- Missing counts and zero counts now pass the exact count gate. Dropping the mask with the count would have imputed up to about 6% of a
  5,000-row site by the mean, so such a variable gets a mask on its observed values.
- Slope intervals now count the noise of the variances that undo clipping. Coverage of the noise-free slope moved only from 90.1%
  (1,000 seeds) to 91.5% (400 seeds), which is within simulation error. It should be 95%; a bias of 0.003 remains.

### Tried and dropped

| Idea | Result |
|---|---|
| `max_undetected_effect` 0.15 or 0.1 | 7 or 20 fewer missed edges; 14 or 99 more wrong marks; 109 more false edges at 0.1 |
| Inconclusive if the upper bound, not the margin, exceeds 0.3 | False edges 14 to 24 in `combined`, 4 to 15 in `missing_panels` |

## Results

"Before" is commit 5a8dadf and "after" is 508a8b2. Other changes to the misfit and to site-specific effects lie between them.

### Random networks

Networks 300 to 317 of `create_random_network`, with 8, 12 or 20 variables; each cell is before, then after. `latent` counts every edge that
hidden paths induce, however weak.

| Kind | Size | Listed edges | False `adjacent` | False `unresolved` | True `unresolved` | Missed | Wrong marks | All marks |
|---|---|---|---|---|---|---|---|---|
| linear | small | 260, 271 | 4, 1 | 5, 8 | 0, 14 | 47, 36 | 50, 20 | 273, 223 |
| linear | medium | 283, 283 | 7, 0 | 7, 5 | 8, 21 | 29, 20 | 52, 31 | 359, 277 |
| latent | small | 219, 222 | 0, 0 | 1, 2 | 10, 27 | 130, 128 | 43, 13 | 221, 136 |
| latent | medium | 257, 267 | 2, 0 | 2, 0 | 18, 33 | 95, 81 | 72, 20 | 306, 191 |
| mixed | small | 269, 280 | 5, 1 | 2, 4 | 1, 18 | 36, 23 | 39, 17 | 294, 243 |
| mixed | medium | 287, 294 | 2, 1 | 7, 5 | 4, 16 | 20, 10 | 42, 7 | 355, 292 |
| tables | small | 303, 293 | 11, 5 | 8, 12 | 7, 16 | 14, 22 | 18, 4 | 120, 75 |
| tables | medium | 327, 300 | 34, 6 | 2, 2 | 2, 2 | 7, 6 | 4, 9 | 217, 215 |
| Total |  | 2205, 2210 | 65, 14 | 34, 38 | 50, 147 | 378, 326 | 320, 121 | 2145, 1652 |

Wrong marks fell from 15% to 7%, at the price of a quarter of the marks. That still misses the target of 5% on these networks.

### Published networks

Sampled from the tables in pgmpy 0.1.26, which are not in this repository. One seed; F1 counts unresolved pairs as edges. The seed was
used for the decision to exempt tables.

| Network | F1 at 215,000 rows: before, after | At 3 million: before, after | Unresolved pairs, after |
|---|---|---|---|
| Asia | 1.000, 1.000 | 1.000, 1.000 | 0 and 0 |
| Sachs | 0.971, 1.000 | 0.971, 1.000 | 6 and 4 |
| Child | 1.000, 1.000 | 1.000, 0.980 | 0 and 1 |
| Alarm | 0.889, 0.863 | 0.891, 0.938 | 25 and 15 |
| Insurance | 0.848, 0.880 | 0.941, 0.950 | 7 and 5 |

### Every case

Sums over seeds 201 to 203 of false / missed / wrong marks / unresolved. `small` is 3 sites and 25,000 rows, `medium` 5 and 215,000,
`tiny` 3 and 7,500, `many` 12 and 60,000.

| Case | Before: small | medium | After: small | medium | No noise: small | medium | After: tiny | many |
|---|---|---|---|---|---|---|---|---|
| `inducing_path` |  |  |  |  |  |  | 0/2/0/0 |  |
| `discriminating_path` | 0/2/0/0 |  | 0/3/0/0 | 0/0/0/1 | 0/2/0/0 |  | 0/3/0/0 | 0/3/0/0 |
| `hub` |  |  |  |  |  |  | 0/0/0/8 |  |
| `many_parents` |  |  |  |  |  |  | 0/0/0/35 |  |
| `strong_chain_0.9` |  |  |  |  |  |  | 0/0/0/16 |  |
| `strong_chain_0.95` | 0/0/0/8 |  | 0/0/0/2 |  |  |  | 0/0/0/18 | 0/0/0/3 |
| `strong_chain_0.99` | 0/0/0/18 | 0/0/0/18 | 0/0/0/17 | 0/0/0/9 |  |  | 0/0/0/18 | 0/0/0/18 |
| `strong_chain_0.999` | 0/0/0/18 | 0/0/0/18 | 0/0/0/18 | 0/0/0/18 | 0/0/0/12 | 0/0/0/12 | 0/0/0/18 | 0/0/0/18 |
| `fork_saturating` |  |  |  |  |  |  | 0/0/0/1 |  |
| `fork_threshold` |  | 2/0/0/0 |  |  |  |  | 2/0/0/0 | 1/0/0/2 |
| `fork_tail_threshold` |  |  |  |  |  |  |  | 1/0/0/0 |
| `fork_u_shaped` |  |  |  |  |  |  | 0/0/0/2 | 3/0/0/0 |
| `fork_sine` |  |  |  |  |  |  | 3/1/0/0 |  |
| `fork_cubic` |  |  |  |  |  |  | 2/0/0/0 | 1/0/0/2 |
| `fork_exponential` |  |  |  |  |  |  | 0/0/0/2 |  |
| `fork_bimodal` |  |  |  |  |  |  |  | 0/0/0/1 |
| `fork_sparse_counts` |  |  |  |  | 1/0/0/0 |  |  |  |
| `fork_costs` |  |  |  |  |  |  | 1/0/0/0 |  |
| `fork_linear_costs` |  |  |  |  |  |  | 2/0/0/0 | 1/0/0/0 |
| `fork_ceiling` | 3/0/0/0 | 3/0/0/0 | 1/0/0/0 |  |  |  | 1/0/0/0 |  |
| `fork_glasgow_score` | 3/0/0/6 | 3/0/0/0 |  | 1/0/0/1 | 1/0/0/2 |  | 1/0/0/2 | 0/0/0/5 |
| `fork_large_offset` |  |  |  |  |  |  | 1/0/0/6 |  |
| `fork_dichotomized` |  |  |  |  |  |  | 0/0/0/3 | 2/0/0/0 |
| `fork_rare_effects` |  |  | 0/0/0/6 |  |  |  |  |  |
| `fork_rare_cause` |  |  |  | 1/0/0/0 |  |  |  |  |
| `fork_uncommon_cause` | 1/1/0/0 |  |  |  |  |  |  | 3/0/0/0 |
| `collider_product` | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 |
| `collider_product_with_main_effects` |  |  |  |  | 0/0/0/1 |  | 0/0/0/6 |  |
| `collider_squares` |  |  |  |  |  |  | 0/0/0/10 |  |
| `collider_weak_parent` |  |  | 0/0/0/1 |  |  |  | 0/1/0/0 | 0/0/0/2 |
| `collider_exact_sum` |  | 1/0/0/0 |  |  |  |  |  |  |
| `exclusive_or` | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 | 0/6/0/0 |
| `shared_interaction` | 3/0/0/0 | 3/0/0/0 | 0/0/0/3 |  |  |  | 3/0/0/1 | 3/0/0/0 |
| `sex_specific_slopes` |  |  |  |  |  |  |  | 0/0/0/3 |
| `independent` |  |  |  |  |  | 1/0/0/0 | 0/0/0/31 |  |
| `sign_reversal` |  |  |  |  |  |  | 0/0/0/1 |  |
| `weak_effect` |  |  | 1/0/0/0 |  | 1/0/0/0 |  | 0/3/0/0 |  |
| `categorical_12_levels` |  |  |  |  |  |  | 0/0/0/3 |  |
| `categorical_50_levels` | 3/0/0/0 |  | 3/0/0/2 |  |  |  | 3/0/0/0 | 3/0/0/0 |
| `ordinal_30_levels` | 3/1/0/0 | 3/0/0/0 | 2/0/0/1 |  |  |  | 2/0/0/1 | 3/0/0/0 |
| `missing_at_random_30` |  |  |  |  |  |  | 0/0/0/3 |  |
| `missing_panel_80` |  |  | 0/0/0/2 |  |  |  | 0/0/0/16 |  |
| `missing_by_cause` | 0/0/0/6 | 0/0/0/6 | 0/0/0/2 |  |  |  | 0/0/0/18 | 0/0/0/13 |
| `missing_by_own_value` | 3/0/0/0 | 3/0/0/0 |  |  |  |  | 0/0/0/5 |  |
| `missing_mediator_99` | 3/0/0/0 | 2/0/0/5 | 3/0/0/0 | 1/0/0/10 | 0/0/0/6 |  | 3/0/0/0 | 3/0/0/0 |
| `missing_alternately` | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 |
| `overlap_unobserved_separator` | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 | 0/0/0/9 |
| `overlap_diamond` | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 | 0/0/0/15 |
| `overlap_chain` | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/14 | 0/0/0/12 |
| `duplicate_column` | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 |
| `derived_flag` |  |  |  |  |  |  | 0/0/0/4 |  |
| `derived_logarithm` | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 | 0/0/0/12 |
| `clinic` | 0/3/0/5 |  | 0/3/0/4 |  |  |  | 0/4/0/12 | 0/0/0/3 |
| `triangle_cubic` |  |  |  |  |  |  | 0/2/0/1 |  |
| `triangle_weak` |  |  |  |  |  |  | 0/2/0/0 |  |
| `triangle_sign_reversal` |  |  |  |  |  |  | 0/1/0/1 |  |
| `random_linear_8_1` | 0/3/0/0 | 0/2/0/0 | 0/3/0/0 | 0/3/0/0 | 0/3/0/0 | 0/3/0/0 | not run | not run |
| `random_linear_8_2` | 0/6/6/1 | 0/4/4/0 | 0/6/6/1 | 0/6/2/3 | 0/6/6/3 | 1/3/2/1 | not run | not run |
| `random_linear_30_5` | 0/12/12/8 | 1/3/16/12 | 0/12/1/13 | 0/4/5/16 | 0/6/2/9 | 0/0/0/8 | not run | not run |
| `random_latent_8_2` | 0/9/10/0 | 0/6/6/0 | 0/7/6/2 | 0/6/2/0 | 0/6/6/3 | 0/5/4/0 | not run | not run |
| `random_latent_15_4` | 0/3/0/0 | 0/1/0/0 | 0/3/0/0 | 0/1/0/0 | 0/1/0/2 |  | not run | not run |
| `random_latent_30_5` | 0/121/22/7 | 0/89/29/8 | 0/117/6/17 | 0/82/16/21 | 0/91/8/14 | 0/75/20/21 | not run | not run |
| `random_mixed_8_1` | 0/3/6/0 |  | 0/2/2/2 |  | 0/1/0/2 |  | not run | not run |
| `random_mixed_8_2` | 0/5/11/1 | 0/4/7/2 | 0/1/0/5 | 0/3/0/6 | 0/3/0/3 | 0/3/0/5 | not run | not run |
| `random_mixed_30_5` | 0/6/1/2 | 0/4/0/2 | 0/6/0/2 | 0/3/1/7 | 1/5/1/4 | 0/0/0/4 | not run | not run |
| `random_tables_8_1` | 0/3/0/0 |  | 0/3/0/0 |  | 0/3/0/0 |  | not run | not run |
| `random_tables_8_2` | 0/3/0/0 |  | 0/3/0/0 |  | 0/3/0/0 |  | not run | not run |
| `random_tables_15_3` | 0/3/0/0 | 0/3/0/0 | 0/4/0/0 | 0/3/0/0 | 0/3/0/0 | 0/3/0/0 | not run | not run |
| `random_tables_15_4` | 0/3/0/0 | 1/0/0/0 | 0/3/0/0 |  | 0/3/0/0 |  | not run | not run |
| `random_tables_30_5` | 0/12/0/32 | 20/0/0/1 | 0/11/0/38 | 8/0/0/3 | 0/1/0/3 | 1/0/0/0 | not run | not run |
| `total` | 22/211/68/184 | 42/128/62/144 | 10/199/21/210 | 11/123/26/167 | 4/149/23/136 | 3/104/26/123 | 24/31/0/316 | 24/15/0/142 |

No error in any column: `chain`, `y_structure`, `diamond`, `latent_confounder`, `fork_absolute`, `fork_lognormal_cause`,
`fork_lognormal_effects`, `fork_student_cause`, `fork_cauchy`, `fork_uniform`, `fork_heteroscedastic`, `fork_variance_only`,
`fork_counts`, `fork_cost_effects`, `fork_integer_scores`, `fork_two_values`, `fork_micro_scale`, `fork_giga_scale`,
`fork_blood_ph`, `fork_calendar_year`, `fork_logistic`, `collider_maximum`, `collider_logistic`, `collider_exact_ratio`,
`site_shifts`, `single_site_artefact`, `sentinel_in_effect`, `outliers_in_ends`, `overlap_y_structure`, `triangle_u_shaped`,
`random_linear_15_3`, `random_linear_15_4`, `random_latent_8_1`, `random_latent_15_3`, `random_mixed_15_3`, `random_mixed_15_4`.

At 3 million rows (seed 201, without the larger networks, `hub` and `independent`), the only false or missed edges are in `collider_product`,
`exclusive_or` and four networks of 8 variables.

## Still wrong

- A cause with no main effect, as in a pure product or exclusive or, is `separated` from its effect. For the product, a cell that pairs two
  quadratic features would see it; it needs its own misfit term and was not built.
- At 2,000 to 5,000 rows a site, a continuous variable has 2 or 3 features and regressions are noisy. A sharp shape, a strong interaction or
  dozens of levels then leaves a false `adjacent` edge.
- A confounder too rare to be released is treated as hidden. Its effects are `adjacent`, and only a note names it.
- An edge that cancels given true ancestors is lost, and can make a false collider.
- Correlations of 0.99 stay `unresolved`, as do most edges where variable sets overlap in a chain, and many in nearly deterministic tables.
