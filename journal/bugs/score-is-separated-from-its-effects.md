# A score was separated from its effects

**Found by** the [review of release 0.10.0](../method-review-of-0.10.0.md), by a model.

**Symptom.** A score nearly sums its inputs, and causes four outcomes. In 40 small studies, 41 of its 160 effects were `separated` from it.

**Cause.** The order put the score after the outcome, where its inputs separate it without any measurement. The edge from the main input was `unresolved`, because the score could replace it, but nothing doubted the score's own pair.

**Fix.** `check_late_derived_rivals` leaves that pair `unresolved` too. In the same studies 1 of 160 is `separated`.

**Cost.** None in four clinical studies of 120 variables.

**Fixed later,** by [a wider bound](main-input-takes-derived-edge.md). One of 738 `adjacent` edges in those studies was false. Removing the prior odds of a derived rival, and its refutation by the other inputs, left that count unchanged.

**Test.** `test_score_that_the_order_puts_last_is_not_separated_from_its_effects`.
