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

## What is left

An edge that cancels with no conditioning, or given true ancestors, leaves no such trace. In the pooled Gaussian study of
seed 1, whose weights are not screened for cancellation, 3 of 525 edges stay missing and cause most of its wrong marks
(2% of arrowheads, 3% of tails). A score over the whole graph, as in a search over causal orders, could find them. It was not
tried, because a score needs all the variables at one site.
