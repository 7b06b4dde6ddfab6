# Null rejections above alpha, and weak edges

Figures are from seeds 1 to 9 and moment tests alone, except under "Fresh seeds". Each study's answers were computed once,
so all variants saw the same noise. The figures in a table row are totals over its studies.

## Problem

`benchmarks.moment_null` rejected more than 1% of the nulls in `equipment_artefact` (3.1% at a million rows a site),
`missing_panels` (2.9%, and 10.7% at 10 million) and `small_sites` (4.9% at 10 million). `weak_effects` had an F1 of 0.960.

## `equipment_artefact`: the label was wrong

All 5 rejected keys had measurement errors on their variables at two of the four sites. An error on a conditioner leaves its path
open, so the recorded variables are dependent at half of the sites. The benchmark now adds each site's errors to the graph, and
leaves out a key that is d-connected at two or more sites. A key that is dependent at one site still counts as a null.
The test did not change for this.

## `missing_panels`: a variance moves with its mean

Most rejected keys hold a binary variable, often a cause of a panel's missingness. Where the panel is observed, that variable's mean moves by d
standard deviations, and its variance by its skewness times d. The pairwise covariances use the new variance in one entry and the
old one in the others. The selection term used d alone.

| Selection term | Rejected of 874: 1 million, 10 million rows | Direct effects lost of 297 | `combined`: F1, missed (6 studies) |
|---|---|---|---|
| d (before) | 14, 27 | 1 | 0.975, 13 |
| 2 d | 3, 4 | 3 | 0.970, 19 |
| **d (1 + curvature)** | 2, 4 | 2 | 0.974, 17 |
| The same with curvature capped at 2 | 2, 4 | 2 | 0.973, 17 |
| The same, plus 0.5 x one end's shift x the other's coefficients on shifted conditioners | 1, 2 | 12 | not run |

The chosen term raises the F1 of `missing_panels` from 0.949 to 0.959. With row-level tests and all changes of this entry, on seeds
1 to 4, `missing_panels` goes from 0.978 to 0.981 and `combined` from 0.979 to 0.980.

It costs power at 10,000 rows a site: with the next section's terms, 230 of 297 direct effects are detected in `missing_panels`
instead of 239, and 191 instead of 197 in `combined`. We guessed that noise in d caused this. Subtracting its variance regained
0 and 3, and was not kept.

**What remains.** On 45 more graphs of 18 to 23 variables, at a million rows a site, 42 of 4,679 nulls are rejected (0.9%). Of
13 further weightings, none got under 23, and the cheapest that reached 25 lost 51 of 1,539 direct effects instead of 20. In many
of the remaining keys the causes of missingness are outside the test. Selection then opens a path between X and Y, and none of the
test's variables shows a large shift. No allowance that reads only those variables can cover that.

## `small_sites`: interactions through a mediator

The site sizes are not the cause. The same rejections occur in `homogeneous`, and many are given `age` and `sex`. If a binary M
has the interaction k b_i b_j and X = c M + noise, then X's coefficients are c b_i and c b_j, and its interaction is c k b_i b_j.
That is of first order in c. The interaction term multiplies X's coefficients, so it is of second order, and too small by a factor c.
The new terms take the square root of the same products.

| Term: weight for main cells, for nonlinear cells | Rejected of 34,853 nulls | Direct effects lost of 972 in `weak_effects` |
|---|---|---|
| None | 46 | 11 |
| 0, 0.05 | 29 | 11 |
| 0.1, 0.05 | 18 | 16 |
| **0.15, 0.08** | 10 | 17 |
| 0.2, 0.1 | 6 | 20 |

The chosen weights are the largest tried that lost no more edges in `rare_conditions` and `small_sites`. False edges of the search
fell from 8 to 2 over 12 studies of `homogeneous`, `many_levels`, `threshold` and `u_shaped`. Raising all existing weights by half,
or adding a term in each conditioner alone, removed fewer rejections for the same loss of weak effects. Without its cap at 1, the
product of the curvatures lost 2 more edges in 3 studies of `rare_conditions`.

The term is a bound for typical mediators, not a prediction. For a mediator with a prevalence of about a tenth and c = 2 it covers under two thirds of the bias.

## `weak_effects`: some set cancels a weak edge

Of 31 missed edges in four studies, 23 were separated by a set with a non-ancestor, and 30 were dependent given the true parents
of their effect. `restore_cancelled_pairs` did not bring them back: it needs twice the separating test's upper bound, and it accepts
any separating subset of the possible ancestors, which include a hub's children while their marks are circles.

| Option | Studies | F1 | Missed | Cost elsewhere |
|---|---|---|---|---|
| Before | 7 | 0.968 | 45 | |
| Restore from once the upper bound | 7 | 0.975 | 35 | 3 more false edges in 3 studies of `missing_panels` |
| That, and a test is inconclusive if it leaves a fifth of the unconditional effect at z > 3 | 7 | 0.980 | 29 | 2 more in `u_shaped`, 2 in `combined`, 3 in `small_sites` |
| The larger misfit alone | 9 | 0.965 | 66 (before: 61) | |
| **That, and the test given both ends' parents** | 9 | 0.982 | 34 | 2 more in 6 studies of `missing_panels`; 2% more tests |
| The same with both earlier options | 9 | 0.983 | 31 | 1 to 2 more in each of five scenarios |

The parents of both ends separate any non-adjacent pair of a DAG. Our first rule restored every separated pair that is dependent
given its estimated parents. Over all scenarios that is 42 true edges and 2,538 false ones, because a parent with a circle at the
pair's end is not in the set. The counts below add one condition at a time:

| Condition | True | False |
|---|---|---|
| Dependent given the parents of both ends | 42 | 2,538 |
| At least 0.6 of the effect remains given either end's parents, and with any one possible parent added | 28 | 63 |
| And with any one parent removed | 27 | 54 |
| And the effect is under 0.02 | 22 | 13 |
| And the effect is under 0.012 | 20 | 5 |

Most false ones with larger effects come from missing values. The limit of 0.012 was chosen with these counts in view, and the
scenario plants effects of 0.008, so weak effects between 0.012 and about 0.02 gain nothing from this rule. A restored edge is
`unresolved`. The rule runs after the last Possible-D-Sep round, because that round would find a cancelling set again.

About 14 of the edges that are still missed are independent given their true parents too: 0.008 less the margin and the misfit is under
`min_effect`.

## Fresh seeds

No weight was changed after these runs.

| Percentage of nulls rejected | Before | After |
|---|---|---|
| `equipment_artefact`, 1 million rows a site | 3.1 | 0.0, with the corrected label |
| `missing_panels`, 1 million and 10 million | 2.9, 10.7 | 1.6, 6.8 |
| `small_sites`, 10 million | 4.9 | 2.4 |
| `rare_levels`, 10 million | 1.7 | 1.7 |
| Number of other cells above 1% | 8 | 0; the label also changes `mismeasured_confounder` and `combined` |

The table below is `benchmarks.accuracy` on seeds 201 and 202, at commit 594f25e, with this entry's parts switched off.

| Scenario | Neither | Larger misfit | And the test given the parents |
|---|---|---|---|
| `weak_effects` | 0.963 | 0.961 | 0.970 |
| `homogeneous` | 1.000 | 1.000 | 0.998 |
| `saturating` | 1.000 | 0.998 | 0.996 |
| `equipment_artefact` | 1.000 | 0.998 | 0.996 |
| `heavy_tails` | 1.000 | 0.993 | 0.991 |
| `discrete_network` | 0.996 | 0.996 | 0.973 |
| `missing_panels` | 0.978 | not run | 0.971 |
| `combined` | 0.980 | not run | 0.978 |

On seeds 203 to 206, `weak_effects` has 0.978 and `discrete_network` 0.976.

**Our mistake: `discrete_network` was not among the tuning studies.** The test given the parents restores 3 false edges in each
of its studies. The likely cause is that arbitrary probability tables have strong interactions, so that an additive test given the true
parents leaves a weak effect. Confirming each such restoration with a row-level table should remove them, and was not built.

## The rates at 10 million rows were mostly one graph

The column for 10 million rows had one graph for each scenario, and nulls of one graph share their mechanisms. On 8 more graphs each,
with no change to the test, `rare_levels` had 1 rejection in 787 nulls and `small_sites` none. The benchmark now uses 16 graphs in every cell.
`missing_panels` was a real miss, and `missing-values.md` describes its correction.

All four rejections behind the 1.7% and 2.4% have the same cause, which is neither rare levels nor small sites. A categorical variable with
the causes `age` and `sex` is a parent of one end. Its levels pass on a large interaction of the two, while their additive effects nearly
cancel. The misfit reads the additive effects, and was 0.0003 to 0.005 against effects of 0.005 to 0.013.

We did not widen the allowance. By a rough estimate, a term that covers these keys adds 0.004 or more to every test in which one end has
two causes. That is half of the effects in `weak_effects`.

## The p-value

`log_p` tested for no effect at all, while the verdict allowed for the misfit and `min_effect`. Percentage of true nulls with p < 0.01:

| Studies (tuning seeds) | No effect | Effect at most the misfit | **At most the misfit plus `min_effect`** |
|---|---|---|---|
| `combined`, 100,000 rows a site | 4.7 | 0.6 | 0.4 |
| `missing_panels`, 10 million | 50.1 | 1.1 | 0.1 |
| `rare_levels`, 10 million | 9.5 | 0.8 | 0.1 |
| `heteroscedastic`, 10 million | 26.8 | 3.2 | 0.7 |

The middle column would keep `log_p` free of thresholds. We chose the last: it is calibrated in all 17 sets that we tried, and a test is
dependent exactly when its p-value is under `alpha` divided by the number of pairs.

## Intervals

`benchmarks.moment_coverage` found a bias that no verdict had shown. The effect of several cells was their chi-square divided by their mean
precision. Noisy cells, such as those of rare levels or cubic features, lower that mean and hold none of the effect, so the effect was up to
15% too large. It now uses the precision of the cells that hold the chi-square. Percentage of intervals that hold the effect, at a million rows a site:

| Scenario | Before | After |
|---|---|---|
| `many_levels` | 74 | 100 |
| `rare_levels` | 65 | 94 |
| `u_shaped` | 76 | 100 |
| `slope_shift` | 68 | 68 |

In 42 searches that changed one edge. The last row has another cause: where effects differ between sites, the effect is their mean weighted by
precision, and privacy noise changes the weights. The sites' own intervals cover 93% there. Adding the misfit to the sites' intervals
raised their coverage from 72% to 94% in `missing_panels`.

## A lower limit on excused effects

With the selection bias corrected, we tried again to let the misfit excuse less of a pair's unconditional effect. False and missed edges in
42 studies: 25 and 34 at a fifth, 35 and 28 at a tenth, 42 and 25 at a twentieth. It stays at a fifth.

A fifth of a strong pair's effect is large, though. In a fork whose cause is a score with 90% of its values at the maximum, an effect of 0.21
(z = 11) passed as independence beside a misfit of 0.15, and 13 of 40 seeds gave a wrong or unresolved graph. There were two faults:

- No limit in absolute terms. A notable effect above 0.1 is now never independent. Alone, that leaves 1 of the 40.
- At some sites the quantiles lost the score's tail. The grid had narrowed on the tied value down to the resolution of float32, which passed
  for convergence. With this fixed too, none of the 40 has an error.

False edges, missed edges, wrong marks and unresolved pairs in `benchmarks.independent_accuracy` at small sites: 12, 198, 29, 286 before;
15, 191, 23, 296 with the limit at 0.1; 12, 196, 29, 294 at 0.15. Two changes to the features were not kept. Scaling polynomials by the
occupied side of a tie gained nothing. Widening the clipped range to a far 5% quantile resolved this fork at small sites, and added a false edge
to a bimodal one.

## Final measurement

Seeds 20,000 and up, 16 graphs a cell. The columns up to a million rows and `missing_panels` at 10 million are from commit 5479b1a. The other
cells at 10 million rows, and the interval coverage, are from 0dd8fc9.

| Percentage of nulls rejected | Before | After |
|---|---|---|
| `missing_panels`, 1 million and 10 million rows a site | 1.6, 6.8 | 0.1, 0.1 |
| `small_sites`, 10 million | 2.4 | 0.1 |
| `rare_levels`, 10 million | 1.7 | 0.1 |
| `heteroscedastic`, 10 million, the worst cell | 1.0 | 0.6 |

Only the first row is due to a change in the test. The others have more graphs.
