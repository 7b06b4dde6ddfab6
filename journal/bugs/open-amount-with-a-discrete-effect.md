# A subgroup's amount with a discrete effect gives its selector an edge: open

**Found by** an independent test, by a model.

**Symptom.** A dose of 6.5, with a deviation of 1, exists only among the treated. It moves the latent score of an ordinal effect by 0.23 a unit. The treatment was `adjacent` to that effect in 6 of 6 studies, although the dose's own edge was found.
In 200 random studies with two effects of one amount, of any type, 34 edges were false. Before the margin covered ordinal amounts, 99 were. Some of those studies have paths that nearly cancel.

**Cause.** The selector's margin extrapolates the amount's slope linearly to 0, with an allowance of 20%. The likely cause is that the subgroup lies near the end of the effect's scale, where that slope is smaller.

**Options.** A wider margin for discrete effects would leave more true edges `unresolved`. It was not measured.

**Test.** `test_selector_gets_no_edge_to_an_ordinal_effect_of_its_amount`, an expected failure.
