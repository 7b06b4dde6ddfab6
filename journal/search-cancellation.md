# Edges that a common effect cancels

## Problem

One missing edge costs many marks. In two of three demo studies one edge of 45 was missing, and only 88% to 93% of the
tails and arrowheads were right. Listing the separating sets of all missed edges showed one pattern in 16 of 24: the set
held a common effect of the pair. Conditioning on it adds a dependence, and among hundreds of sets one cancels the edge.
Without those variables the pair's effect was 0.02 to 0.23, against an upper bound of 0.005 to 0.05 in the separating test.

## Options

| Option | Result |
|---|---|
| Restore every pair whose set, cut down to possible ancestors, is dependent, and that no set of such neighbours separates | Counted offline: 16 true edges, but 48 false ones. One missing edge makes suspects of the pairs around it |
| The same, strongest first, each suspect using the stronger ones as edges, and only with a clear effect | Chosen |

Sums over 12 studies, moment tests only:

| Variant | False edges | Missed edges | Wrong arrowheads | Wrong tails | Tests |
|---|---|---|---|---|---|
| No restoration | 17 | 25 | 28 | 23 | 1.56M |
| One round, effect above 2 x the upper bound (chosen) | 20 | 13 | 15 | 10 | 1.62M |
| Two rounds | 26 | 12 | 16 | 10 | 1.63M |
| Two rounds, effect above 1 x the upper bound | 27 | 10 | 16 | 10 | 1.65M |

A second round mostly restores pairs next to wrong marks. Both demo studies became exact. A restored pair is `unresolved`,
because one test does find it independent, and the next Possible-D-Sep round removes it again if the new marks allow a
separating set.

## Weak edges, without a fixed cutoff

The rule that restores a pair given its parents (`null-rates-and-weak-effects.md`) applied below an effect of 0.012, chosen with the planted 0.008 in
view. We stored all subsets of the possible parents of 3,853 candidates in 146 studies, and scored rules on them. Cells are true / false restorations.

| Rule | `weak_effects` | `combined` | Other scenarios | Checker studies |
|---|---|---|---|---|
| No limit on the effect | 38 / 1 | 5 / 5 | 4 / 5 | 5 / 2 |
| No limit, and any significant effect instead of a dependent verdict | 47 / 5 | 5 / 6 | 4 / 12 | 5 / 2 |
| No limit, and every subset must leave the effect | 31 / 0 | 3 / 2 | 2 / 4 | 1 / 1 |
| **Up to twice the separating test's upper bound** | 35 / 0 | 4 / 2 | 2 / 2 | 0 / 1 |

The limit has no unit, and says that the separating test could hardly have seen the effect. A variation of the parents now counts against the effect only
if it leaves little of it. Before, any independent verdict counted, although most were just under the threshold.

All rows leave out keys of discrete variables with two or more parents. Their interactions leave effects of 0.004 to 0.01, as large as the true ones, and the
row-level phase has already tested these pairs with tables. We had planned to confirm each restoration with a new table, but a table's margin is about that size too.

With the third row-level round (`row-level-selection.md`), on seeds 1 to 8, F1 rose from 0.984 to 0.986 in `weak_effects`, from 0.985 to 0.988 in `combined`
and from 0.978 to 0.991 in `discrete_network`. Most weak edges that are still missed are independent given their true parents.

The first rule of this entry now restores from once the upper bound, not twice. Over 500 studies that gives 312 missed edges instead of 321 and 2 more false
unresolved pairs. In two 300-variable studies it gives 5 missed instead of 10.

## What is left

An edge that cancels with no conditioning, or given true ancestors, leaves no such trace. In the pooled Gaussian study of
seed 1, whose weights are not screened for cancellation, 3 of 525 edges stay missing and cause most of its wrong marks
(2% of arrowheads, 3% of tails). A score over the whole graph, as in a search over causal orders, could find them. It was not
tried, because a score needs all the variables at one site.
