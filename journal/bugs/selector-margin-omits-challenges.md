# A selector was adjacent to an effect of its subgroup

**Found by** tracing the false edges of the development generator. This kind was a third of them.

**Symptom.** Sex causes one laboratory value, which causes a second, and so does a diagnosis of one sex. Sex and the second value were `adjacent`, with an effect of 0.09.

**Cause.** A test counts the diagnosis as its mean outside its subgroup, where it acts as 0. The difference is an effect of sex given any set. `check_selectors` allowed for it in the deciding test alone, which here also had the path through the first value.
The challenge with that value left 0.028, and passed. The margin also omitted a subgroup's variable that a wrong order had put after its effect.

**Fix.** `selector_margins.py` computes one margin for the deciding test and every challenge. It includes any child in the subgroup that the knowledge allows to be a cause.
A first fix required a tenth of the sampled orders to put that child first. An independent test, by a model, found that none does if the effect is uniformly distributed (`selector_is_adjacent_to_uniform_effect.py`). The effect can then even precede the selector. Dropping both conditions changed no count of `adjacent` edges in 11 clinical studies of 40 and 120 variables.

**Cost.** Under 0.1 points of the clear edges at 120 variables.

**Tests.** `test_selector_is_not_adjacent_to_an_effect_of_its_subgroup_behind_a_mediator`, `test_selector_is_not_adjacent_to_a_uniformly_distributed_effect_of_its_subgroup` and `subgroup_cause_after_its_effect` in `tests/accuracy/test_registry_errors.py`.
