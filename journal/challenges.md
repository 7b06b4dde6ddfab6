# When another set doubts an edge, and when it separates a pair

## Problem

A pair that is dependent given its parents is challenged with other sets. An open challenge was the reason for two thirds of the unresolved clear edges of the development generator,
and for a third of the false `unresolved` pairs. The figures are from tuning seeds, with each study's plan held fixed.

## The level of a challenge

An edge had to pass each challenge with a z-score of 4 beyond the whole lack of fit. But an edge needs all of its challenges, so this is an intersection-union test, and their number needs no correction.
Only about 2 false pairs for each 100 true edges reach the challenges at all. The table has the unresolved pairs of over 90% of the sampled graphs, by the least z-score of their challenges, in five studies of 120 variables.
The deviation is the root of the squares of the error and of a share of the lack of fit. A cell has clear edges / other true edges / pairs without an edge.

| Share of the lack of fit | z under 2 | 2 to 2.5 | 2.5 to 3 | Over 3 |
|---|---|---|---|---|
| 0.25 | 63 / 35 / 35 | 7 / 3 / 0 | 8 / 2 / 0 | 36 / 18 / 0 |
| 0.33 | 66 / 37 / 35 | 7 / 1 / 0 | 10 / 4 / 0 | 31 / 16 / 0 |
| 0.5 | 74 / 39 / 35 | 13 / 4 / 0 | 14 / 4 / 0 | 13 / 11 / 0 |

| Option | Result | Kept |
|---|---|---|
| 2.75 deviations, with a share of 0.33, for every edge | 2 to 4.6 points more of the clear edges, but 2 false among about 600 new `adjacent` edges. One of those had only 75% of the sampled graphs | No |
| The same for edges of 90% of the sampled graphs, and 4 for the others | One of the two remained. With 500 million rows, 94.8% instead of 93.3%, and a third false edge: a selected laboratory value biased a moment test by 1.3 times its bound | No |
| That, with a share of 0.5 | About half of the gain | Yes |
| An older family overrules a noisier one with the same set, whatever that one's lack of fit | Three more edges in BRFSS, but a false edge beside an ordinal cause with 30 irregular levels | No |

## Separation by a challenge

A challenge separated a pair whose bound given the parents was small. That bound includes twice the lack of fit of a moment test, which says little about an edge.
A logistic model of 16 features predicted the clear edges among 6,000 pairs with an independent challenge. Its loss was 0.43, that of boosted trees 0.38, and that of three features 0.48.
Those three are the share of the sampled graphs, and the effects given the parents and given the challenge's set. The lack of fit of the challenge had no weight.

| Option | Result | Kept |
|---|---|---|
| The model of three features, at a probability of 5% | About 17 false pairs fewer for each clear edge lost. It separated a weak edge that a common effect cancels in every sampled graph | No |
| The first effect plus twice the second is under 1.25 notable effects, for edges of under 30% of the sampled graphs | Nearly the same exchange. It separated a true edge of 29% of the graphs | No |
| That limit times the squared share of the graphs without the edge | The hard cases pass, and the rule has the form of the limit on the remaining share | Yes |
