# Leaving out an input of a derived variable reversed marks

Found by an independent test of the method's fixes, by a model.

**Symptoms.** `egfr` is derived from `age` and `creat`. A search of all variables but `age` published `creat --> sbp`, where `sbp` causes `creat`, and false `adjacent` edges at `creat`.

**Cause.** `egfr` and `creat` together fix `age`. So the effects of age are independent given both, and dependent without either, which the search read as two non-colliders.
The resulting tails then fixed `egfr` in the sets of `creat`'s pairs, where it is a collider.

**Fix.** If the search lacks an input, a separator that has the derived variable and another input makes neither a non-collider. The false edges went with the marks.
The first case has no error on its four seeds.

**Cost.** Those marks are missing even where they are right. Searches with all inputs are unchanged.
Two effects of the omitted input can still be `separated` given the pair that reveals it. That independence is real, and they have no direct edge.

**Rejected.** Refusing such a list, or adding the input, would prevent the ordinary choice of `egfr` with `age` and without `creat`.

**Test.** `test_derived_variable_and_one_input_do_not_cause_the_effects_of_an_omitted_input` in `tests/accuracy/test_withdrawal_rules.py`.
