# False edges whose separating set is never tried

## Problem

The promise checker found a false `adjacent` edge, with an effect credibly above 0.02, in 2 of 200 studies with strong shifts between
sites. To see more cases, we stored each study's answers and searched them again in one process, with 3 rosters and 2 pairs of
thresholds and no row-level tests. Seeds 0 to 899 then gave 14 studies with a violation. The first 400 had 9, with two causes:

| Cause | Studies |
|---|---|
| A true edge W -> X is cancelled, so no subset of the neighbours of X holds W | 6 |
| The true edge is restored later, but the other edges at its ends are not searched again | 3 |

We had expected only the first. The second was a plain fault: the Possible-D-Sep round took "all subsets of the neighbours are tested" for
granted, although the neighbours had changed.

## With a causal order: up to 40 variables

In all 9 studies the sparsest order (`independent-accuracy-check.md`) gave the false edge's later end parents that separate the pair. The search tested
an edge given those parents only if it had also restored some pair.

| Seeds 0 to 399: 2,400 searches | Searches with a violation | False `adjacent` edges |
|---|---|---|
| Before | 24 | 41 |
| Always test given the order's parents, and search again around a restored edge | 2 | 2 |

In the two that remained, the true separator was independent, and the intersection check (`search-hubs.md`) refuted it. The cancelled edge
made its member look irrelevant. A refuted test counted only if the marks allowed its set, and the missing edge had corrupted those marks.
Such an edge is now unresolved whatever the marks say. Doing that before the row-level phase was a mistake: it kept those pairs from their
row-level tests. With it, and with the next section's check, Alarm's F1 fell from 0.939 to 0.911. Both now run after that phase.

Two further changes recover the true edge itself. On 300 of the studies (1,800 searches, most of whose missed edges are planted effects under `min_effect`):

| Variant | Missed | False `unresolved` | Wrong marks |
|---|---|---|---|
| Neither | 760 | 190 | 109 |
| Restore a parent without which another pair's separating set is dependent | 740 | 169 | 98 |
| Also doubt separations that are flagged site-specific, without the row above | 708 | 166 | 109 |
| **Both** | 688 | 145 | 98 |

## Without one: any size

The order takes about 8 s at 60 variables. We did not find a cheap version: with only neighbours and spouses as candidate parents, a hub placed last
costs at most `max_depth` edges, and its children lose one each. So we switched the order off in the same studies, as a stand-in for a large search.
That alone raised the wrong marks from 157 to about 820, which says what large searches forgo.

A cancelled parent stays dependent on its child given the child's neighbours. For each end of each edge, `blankets.py` adds the two most
promising such variables, one at a time, to the subsets of its neighbours.

| What an independent test does | Result on seeds 0 to 399 |
|---|---|
| Removes the edge, right after the skeleton | 107 false edges removed, and 99 true ones. Violations in 4 studies |
| Leaves it unresolved, at the end of the search | Violations in 1 study, and in 4 of seeds 400 to 899 |
| **That, and the same for a refuted test that excludes the edge's effect; two-step paths count as relevance** | None in 900 studies |

Removal was our first design, because more tests cannot hurt an oracle search. They do hurt this one. A spouse is in the blanket too, and a set with a spouse
and a common effect cancels true edges as often as a set with a lost parent explains false ones.

## Two rarer causes

With row-level tests, 6 rosters down to 4 sites and all 9 pairs of thresholds, seeds 1000 to 1999 gave 3 violations in 54,000 searches, in 2 studies.

- One small site held the variables. A test with an upper bound of 0.30 removed a true edge, and the false edge's separator was inconclusive
  but outside the pools. A set without a verdict now counts if the edge that such a test may have missed could carry half of the effect.
- Two sites held the variables, and the records of one had a partial correlation of -0.12. The row-level test was independent, because its misfit
  covered the effect. That pair is now unresolved.

Together they add 4 unresolved pairs to the 112 of 240 searches.

## Result

`python -m benchmarks.shifted_studies --studies 1500`, at commit 62c5b31, used seeds 2000 to 3499 for the first time. Its 81,000 searches list 1,983,816 edges.
Five are false and `adjacent`, and none is a violation. With an oracle, the output is unchanged on complete data. With overlapping sets, 468 `adjacent`
pairs have a separator beyond the bounds, instead of 479. The 300-variable consortium takes about 0.90 million tests.

Seeds 3500 to 3619, at the later commit 5479b1a, gave one violation in 6,480 searches: seed 3533 without two sites, at `alpha` 0.05 and `min_effect` 0.03, with a lower bound of 0.037.
One site holds the pair, and two parents of one end are separated from it, one with an effect of 0.11 that its misfit excuses. The order has neither, and the blanket check adds only
one variable at a time. We changed nothing for it. `docs/search.md` gives the sum of both runs. Its 10,000 oracle cases with overlap are from 62c5b31; 1,000 new ones at 5479b1a had no wrong mark or separation either.

The changes did not reduce the wrong marks of dense random networks. In 150 networks of 8 to 20 variables they are 76 of 1,818, against 74 of 1,812 before.
On the random networks and `clinic` of `independent_accuracy`, seeds 401 to 403, they are 45 and 19 at its two sizes, against 35 and 21. The noise sampler changed between those
two runs, so they saw different noise.

## Still wrong

In a search of more than 40 variables, a set with common effects sometimes cancels a strong edge, and the marks that follow make those effects look
like ancestors. That cost 2 edges and 13 marks in `equipment_artefact`, seed 4. The false edges around it are `unresolved`, but the true one is `separated`. An
order over only the variables near conflicts and contested edges might find it, and was not built.

One variable that is 97% missing makes most tests that hold it undefined, and so leaves its neighbours' edges unresolved. We tried to dismiss a set if
that variable's partial correlations with the two ends are too small to explain the edge. Those correlations are undefined too, so no edge was resolved.
