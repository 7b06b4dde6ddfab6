# A selector was adjacent to an effect of its subgroup

**Found by** tracing the false edges of the development generator. This kind was a third of them.

**Symptom.** Sex causes one laboratory value, which causes a second, and so does a diagnosis of one sex. Sex and the second value were `adjacent`, with an effect of 0.09.

**Cause.** A test counts the diagnosis as its mean outside its subgroup, where it acts as 0. The difference is an effect of sex given any set. `check_selectors` allowed for it in the deciding test alone, which here also had the path through the first value.
The challenge with that value left 0.028, and passed. The margin also omitted a subgroup's variable that a wrong order had put after its effect.

**Fix.** `selector_margins.py` computes one margin for the deciding test and every challenge. It includes a child in the subgroup that a tenth of the sampled orders put first.

**Cost.** Under 0.1 points of the clear edges at 120 variables.

**Tests.** `test_selector_is_not_adjacent_to_an_effect_of_its_subgroup_behind_a_mediator` and `subgroup_cause_after_its_effect` in `tests/accuracy/test_registry_errors.py`.
