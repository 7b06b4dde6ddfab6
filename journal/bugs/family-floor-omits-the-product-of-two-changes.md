# The floor of a family query omitted the product of two changes of one sum

**Found by** a review, by a model. The case of the information matrix was found during the fix.

**Symptom.** A plan got 1.6 times its share for one level's count, and another 1.65 times for the cell of two binary variables.

**Cause.** The floor added the squares of a sum's change through its features and through its fitted values.

**Fix.** It adds their product too. [The journal](../answer-versions.md#two-changes-of-one-family-sum) has the cost.

**Test.** `test_constant_response_and_an_intercept_together_keep_the_floor` and `test_intercept_that_raises_the_variance_function_keeps_the_floor`.
