# A product of a weak common cause can be in no family: open

**Found by** the control of the study of [recoded causes](site-with-swapped-levels.md), by a model.

**Symptom.** Four effects have five common causes and one cause each of their own. The product of age and the weakest common cause has a slope of 0.6, twice that of its main effect.
In 26 of 30 such studies without any site difference, 1 to 6 pairs of effects were `adjacent`. With two common causes, none of 30 studies had a false edge.

**Cause.** A family has 6 products, which it chooses by main effects. No family then measures this one, so no lack of fit covers it.

**Options.** The families could also get the products of each edge's common causes, or the second round could replace those that the first found to be 0. Both change the plan of every large study. Neither was measured.

**Test.** `test_product_of_the_weakest_of_five_common_causes_gives_no_false_edge`, an expected failure.
