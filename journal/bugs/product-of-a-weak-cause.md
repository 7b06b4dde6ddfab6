# A product of a weak common cause was in no family

**Found by** the control of the study of [recoded causes](site-with-swapped-levels.md), by a model.

**Symptom.** Four effects have five common causes and one cause each of their own. The product of age and the weakest common cause has a slope of 0.6, twice that of its main effect.
In 26 of 30 such studies without any site difference, up to 6 pairs of effects were `adjacent`. With two or three common causes, no study had a false edge.

**Cause.** A family has 6 products, which it chooses by main effects. No family measured this one, so no lack of fit covered it.

**Fix.** If an edge has four or more common causes, its family gets up to 10 products of those. That applies to about 3% of a clinical study's families.

**Options.** These are 30 studies with three to five common causes.

| Option | False edges | Pairs without an edge that are `unresolved` |
|---|---|---|
| None | 96 | 88 |
| The products for each tested parent | 7 | 94 |
| The same from three common causes | 7 | 94 |
| For the edges of the sampled graphs too, since the first round has a product's other effects only as candidates | 0 | 1 |
| **Only for causes that correlate with the child,** so that fewer plans change | 0 | 4 |

**Result.** In 20 studies with unused seeds, false edges fell from 93 to 0.

**Cost.** The plans change, and so their noise. Two clinical studies of 300 variables have 1,449 instead of 1,453 of 1,719 clear edges `adjacent`, and four of 120 have 1,240 instead of 1,242 of 1,454. That is too few draws to tell a cost from the noise.

**Limit.** Six or more common causes have more than 10 products, and two or three can lose theirs to many strong causes of one end. With six to eight, 4 of 48 studies had false edges. The other case was not measured.

**Test.** `tests/accuracy/test_shared_products.py`.

**Expected failure.** `test_product_among_six_common_causes_gives_no_false_edge` in `tests/accuracy/test_open_false_edges.py`. It has 4 to 6 false edges in each of 6 draws.
