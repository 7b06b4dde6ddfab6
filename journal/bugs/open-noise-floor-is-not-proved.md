# Open: two parts of the noise floor are tested, not proved

Known from the [reviews of release 0.7.0](../reviews-of-0.7.0.md) and [of answer version 5](../privacy-review-of-answer-version-5.md), by a model.

**Symptom.** None is known. The floor of tables from several queries, and that of a family's clipping weights, has no proof. The budget does not depend on it.

**Test.** No expected failure, since no plan is known to break the floor.
