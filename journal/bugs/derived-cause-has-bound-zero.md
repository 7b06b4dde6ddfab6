# A derived cause was separated from its effect with a bound of 0

Found by an independent test of the method, by a model.

**Symptom.** A true edge at a derived variable was `separated` given that variable's inputs, with `effect_upper` 0, and `adjust` reported no effect.

**Cause.** If the order put the effect first, the pair was tested given the derived variable's parents. They fix it, so the test is independent by definition.
The separation was withdrawn only if a test without the main input showed a dependence, so a lack of power left the bound of 0.

**Fix.** If the derived end may cause the other, a measured independent test replaces that separation: with one member less, or given the other end's or the main input's parents.
It must then pass the checks of every separation. Without one, the pair is `unresolved`.

**Cost.** Three unused registries have 4, 8 and 21 more `unresolved` pairs among 7,140, and lose no mark.

**Limit.** The independent test's three pairs are still `separated`, now with measured bounds of 0.04, 0.10 and 0.29. A [test without power](separation-without-power.md) can still miss an edge.

**Failed attempts.** Requiring the replacement to be under 3 standard errors, like others, left about 26 more pairs `unresolved` in each registry; without the main input's parents and with indirect inputs, about 50.
Also trying the main input's own separator gained one pair in three studies.

**Test.** `test_derived_cause_is_not_separated_by_the_inputs_that_fix_it` in `tests/accuracy/test_withdrawal_rules.py`.
