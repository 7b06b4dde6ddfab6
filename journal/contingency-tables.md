# Contingency tables for discrete networks

## Problem

Release 0.8.0 had 16 false `adjacent` edges in 827 on the andes network, and some in every few networks with random tables. The guess was that families lack products of three factors.
Reading the false edges showed that this was the smaller part. Most lacked a conditioner: a common neighbour that acts through a product, so that the additive pooled matrix predicted no separation, and no challenge was asked.
Given the true parents, the moment test often kept the whole effect, with a bias bound of a tenth of it. And families with many level contrasts had errors of 0.05 to 0.16 at 170,000 records, against 0.007 for the moments.
Products of three factors would have raised that noise, so they were not built.

## Design

A family query can now hold contingency tables, with a stated share of its price. `queries/family/contingency.py` has the privacy argument, `independence/family/table_statistic.py` the test, and
`discovery/skeleton/table_plan.py` the choice of the sets. Only a study with 90% discrete variables asks for tables, so the clinical studies' plans do not change. The first round keeps its families, which `effect` reads.

## Results

`python -m benchmarks.published_networks FILE --size equal --seeds 321 322 323`, on seeds that no tuning used. Each cell has release 0.8.0, and then this one, which also has the other changes of 0.9.0 until then.

| Network | F1 | Target | False `adjacent` edges | Missed edges | Wrong marks |
|---|---|---|---|---|---|
| ALARM | 0.83, 0.87 | 0.97 | 2 of 114, 1 of 120 | 1, 1 | 0 of 79, 0 of 121 |
| andes | 0.87, 0.90 | 0.97 | 16 of 827, 2 of 805 | 7, 6 | 0 of 1,285, 2 of 1,180 |
| win95pts | 0.78, 0.77 | 0.90 | 2 of 198, 1 of 196 | 27, 28 | 0 of 280, 1 of 320 |

**The targets are missed, and win95pts gains nothing.** Its F1 was 0.80 before the last change, which scales each site's effect by its own variances; one seed then had 29 more false `unresolved` pairs.
The remaining errors that were read come from the order, which is sampled from additive correlations and is fixed before any table exists. A wrong order adds weak edges, and a challenge must then
show under 6% of an effect of 0.005 to 0.03. In win95pts, many sets fix a variable exactly. The next attempt would be a second order, from the first round's tables.

The sites' passes and the search together take about 30% longer on andes. In the network of 30 variables with random tables, 31 to 35 of 43 edges are `adjacent` at 170,000 records, where 0.8.0 had 37 to 40 and up to 2 false ones.

## Options tried

These figures are from tuning seeds, at 10 million records unless stated. Each row compares two versions of its time.

| Option | Result | Kept |
|---|---|---|
| A floor from a contrast of three variables, as for families | ALARM had an F1 of 0.80, with errors of up to 0.06 | No |
| The exact variance of each cell's best estimate | A deviation of 45 to 160 on a cell. With two small changes of the plan, ALARM rose to 0.94, and andes from 0.90 to 0.92 | Yes |
| At most 8 variables, and half of the floor share | Required by the [privacy review](privacy-review-of-0.9.0.md). The half share took ALARM from 0.89 to 0.88 on two seeds of 4 million records | Yes |
| A challenge separates any pair without a notable effect | andes missed 12 edges, for 4 | No |
| It may leave a quarter of such an effect | andes reached 0.93, and missed 6 to 8 edges, for 2 or 3 | No |
| The weighted mean over the cells alone | An effect in a few small cells has almost no weight. andes missed 5 and 9 edges at 4 million records, and with a test of each cell 2 and 4 | No |
| A test of a variable that its set nearly fixes | Its correlation is small whatever the effect, so true edges were separated | No: the log odds ratio must be precise |
| Common neighbours in the order of their correlations | Descendants displaced a second common cause, in 3 of 3 studies | No: in the order in which they shrink the effect |
| Omitting a challenge that exceeds 8 variables | 4 false edges in three studies of win95pts, and with a trimmed set none in three others | No |
| Tables for sets of under two variables | No gain, since the moments are saturated there | No |
