# Noise on sparse variables

## Problem

`registry` had F1 0.921 where 0.95 is required. We removed one cause at a time (seed 1, the search of 0.2.0, no row-level tests). The test's columns are
for every pair given the true parents of its later variable (`python -m benchmarks.parent_tests registry`): 1,706 edges and 41,365 nulls.

| Answers | F1 | Marks stated | Edges not dependent | With the bias bound set to 0 | Nulls without a verdict |
|---|---|---|---|---|---|
| As released | 0.921 | 56% | 155 | 84 | 440 |
| No noise | 0.945 | 71% | 98 | 15 | 145 |
| No panels | 0.958 | 72% | 75 | 18 | 49 |
| Neither | 0.966 | 83% | 52 | 3 | 35 |

So noise costs little by itself, and much on a panel. The bound loses as many edges again ([bias-bound.md](bias-bound.md)), and the search
loses 0.034 even on exact, complete data.

**Wrong guess: that sites are lost because they lack a conditioner.** No true edge was untestable for that reason. Where noise dominates, a site's precision
grows with the square of its size, so the largest holder decides a test. For the same reason we did not build regressions that borrow from other sites.

## The noise model

One count, the least within Z, set the ridge and the noise bound of every feature. So one sparse conditioner put a ridge of 0.5 on the 199 contrasts of a
complete code, and bounds reached 2.1. Each entry now has its own noise. The options below were compared on `registry` seeds 1 and 2 (3,413 edges, 82,729 nulls),
and on 11 sites of 6,000 rows from a dense linear generator that shares no code with the simulator.

| Option | Edges not dependent; untestable | Nulls without a verdict | Small sites: nulls with z over 3 |
|---|---|---|---|
| 0.2.0, with its bound | 287; 15 | 1,070 | 0.16% |
| Each entry's own noise, and the new bound | 193; 10 | 734 | Not run |
| **Also: residual variances get back what noise explains, and the ridge enters the bound** | 193; 2 | 692 | 0.37% |
| Subtract the ridge's first-order bias instead of bounding it | 191; 5 | 689 | 0.27% |
| Also subtract the bias of the noisy inverse | 198; 2 | 786 | 0.21% |
| That, with a ridge of 3 errors in place of 10 | 206; 2 | 918 | 0.21% |
| Z fixes a feature at 2 errors in place of 3 | 192; 0 | 684 | 0.50% |

**Wrong guess: a smaller ridge and exact corrections would beat a large ridge.** The corrections multiply two noisy coefficients, and most ridged features are
polynomials whose true coefficient is 0. With a ridge of 3, `registry` at 300,000 rows had 28 false dependences in place of 7.

The factor 1.5 on the noise of any test with a missing value is gone. A count's noise scales a covariance, so it matters only for strongly correlated pairs.

## Scaling sparse features

Noise has one size on every sum. A variable that a tenth of the records have adds a tenth as much to the mean squared norm, and has ten times the noise on its covariances.
Scaling its features by a factor divides that noise by the factor, and by its square within a panel. It raises the norm bound, and so the noise on complete pairs, where sampling error is larger anyway.

| Scaled by 1 / sqrt(share), `registry` seed 2 | Edges not dependent | Nulls without a verdict | 90% of the nulls' upper bounds |
|---|---|---|---|
| Nothing | 84 | 448 | 0.051 |
| All features, by at most 3 | 63 | 258 | 0.042 |
| The same, and all polynomials by 0.6 | 59 | 239 | 0.041 |
| All features, within twice the norm | 61 | 255 | 0.042 |
| **The linear feature, within twice the norm** | 58 | 272 | 0.041 |
| No noise | 29 | 117 | 0.032 |

The second row raised F1 from 0.907 to 0.930 (0.946 without noise), and the marks stated from 59% to 67%. That was worth a new answer version, which costs each site one refresh.
Smaller polynomials gain little and would cost nonlinear studies. The limit on the norm protects a study with few variables, where one panel would otherwise set everyone's noise.
At 300,000 rows and 60 variables the gain is within the differences between draws of the noise.

Not built:

- **More rho for moments.** Halving the row-level share lowers the noise by 16%, and discrete networks need those tables.
- **Less noise on counts.** Masks are not scaled, so a count's noise now dominates within a correlated panel. Members of a panel have nearly the same mask,
  but pooling their counts is biased wherever they differ by less than the noise can show.
- **The sampling variance within a panel.** We add the entries' errors as if they were independent, which overstates the error of collinear members.
  Under noise we estimate that at a tenth of the standard error.

## Subgroups

A variable that exists for one sex was treated as hidden for the other, so a regression removed its effect from records that never had it. That gave most of the
false dependences of seed 2, with effects up to 0.17. A declared subgroup's features are now 0 outside it. False dependences in both seeds fell from 105 to 50.
We do not detect undeclared ones: a test that only the old get has the same mask, and there the value exists.

## A better correction for selection: none kept

Errors of up to 0.1 remain in corrected correlations. The table has false dependences given the true parents. The first two columns are from a dense generator with probit selection and
some strong effects, 2,096 nulls each.

| Variant | Linear | Mixed types | `registry` |
|---|---|---|---|
| No correction | 103 | 149 | 184 |
| **As in 0.2.0** | 33 | 77 | 50 |
| Anchors' variances from all their polynomials | 29 | 77 | 51 |
| 64 anchor features | 39 | 97 | 54 |
| Two panels jointly, by adding their changes of the precision | 149 | 50 | 148 |
| The same, for linear features only | 32 | 49 | 55 |
| That, with anchors chosen by forward selection | 29 | 62 | 72 |

Precisions do not add for polynomials: a shift in the mean correlates a feature with its square at first order. Joint fits help where binary variables select, and not on `registry`.
So false dependences from selection remain where Z explains most of an incomplete variable. The rule that left noisy panels uncorrected is gone: a shift must be credible anyway,
and without the rule 11 sites of 6,000 rows had 19 false dependences in place of 22.

## NHANES

Without noise, 254 of 310 edges were unresolved. The test decided only 23 of those: 21 inconclusive and 2 untestable. One pair that no wave holds left 101 unresolved, 87 had an independent test that
might be a cancellation, and 43 had replicates that disagreed. With noise, a wave has an error of 0.035 on each correlation, which no estimator removes.

## All changes together

With the search of 0.2.0, on tuning seeds. The first two rows are without row-level tests.

| | 0.2.0 | With the new bound, noise model and scaling |
|---|---|---|
| `registry`, seeds 1 and 2: F1 | 0.921, 0.893 | 0.931, 0.930 |
| The same: marks stated | 56%, 52% | 63%, 63% |
| `accuracy`, seed 1: mean F1 of 24 scenarios | 0.997 | 0.996 |
| `weak_effects`, six seeds, without row-level tests | 0.986 | 0.984 |
| `moment_null`, 10,000 and 100,000 rows: rejected of 9,070; detected of 3,420; unresolved nulls | 2; 2,997; 187 | 2; 3,031; 118 |
| `shifted_studies`, 972 searches: false `adjacent` edges | 0 | 0 |
| `independent_accuracy`, seed 1001: false, missed, wrong marks | 21, 94, 19 | 19, 93, 19 |
| sempler, three seeds: F1 | 0.785, 0.958, 0.973 | 0.781, 0.958, 0.973 |
| `dense_graphs`, 100 variables: F1 | 0.998, 1.000, 0.996 | The same |

Weak effects pay for the larger weight of interactions. At 0.25 and 0.3, `registry` has 102 and 74 false dependences in place of 57, and 12 and 5 fewer lost edges.
Given the true parents, 148 of its 3,413 edges are still not dependent. In the lists that we read, most touch a rare condition or a correlated block.
