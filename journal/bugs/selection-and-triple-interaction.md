# Open: selection on both variables, or an interaction of three, gives a false edge

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Independent `x` and `y` are `adjacent` if `y` is missing where `x + y` is large. So are two effects that share the product of three continuous causes.

**Cause.** Tests use the complete cases, and outside tables no term is a product of three conditioners.

**Why selection has no fix.** The records are also those of another model: `x` causes `y`, with the conditional distribution that the complete cases show, and `y` is missing by `x` alone. In that model the edge is right, and no answer, nor the pooled records, can tell the two apart.
Withdrawing each edge between a variable and one that shifts its mask would withdraw those of every indication with its laboratory panel.

**The interaction needs other answers.** A family's term has at most two factors, and a site of this answer version refuses a third. The product of three independent, symmetric causes is uncorrelated with each of them, their curves and their pairwise products,
so the released sums equal those of a hidden cause of both effects. [All third moments](../unmodelled-terms.md#an-exclusive-or) would cost too much, but one such term for each family would fit in the next answer version.

**Test.** `test_completeness_that_depends_on_both_variables_gives_no_false_edge` and `test_shared_interaction_of_three_variables_gives_no_false_edge` in `tests/accuracy/test_open_bugs.py` are expected failures.
