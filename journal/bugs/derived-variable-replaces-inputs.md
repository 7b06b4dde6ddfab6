# A declared difference of two causes was adjacent to their effect

Found by an independent test of the method, by a model. Release 0.4.0 has it too.

**Symptom.** `pressure = sbp - dbp` was declared as derived, and only its two inputs caused the outcome. `pressure` was `adjacent` to the outcome with support 1, and both causes were `unresolved`.

**Cause.** Any two of the three explain the outcome exactly. The checks withdrew a derived variable's edge only if it alone fixed its main input.

**Fix.** If neither a continuous derived variable nor any of its several inputs is separated from a possible effect, all their pairs with it are `unresolved`.
An input's separation given all the others does not count, because they nearly fix it.

**Check.** In 108 small studies of a difference, a weighted mean and a ratio, 24 had such a false `adjacent` edge, and none has now.
On an unused seed 1 has: the inputs' effects were nearly proportional to their weights, so the first search separated them. With 30,000 rows, one study on each seed also has a false edge at an input, where the other input's two paths nearly cancel.

**Cost.** A derived variable that does act beside one of its inputs is `unresolved` too. Each of three unused registries lost one `adjacent` edge, and no mark.

**Failed attempts.** Dropping the facts at the inputs' edges, as for other stand-ins, cost 8 marks in two of those registries, although an input is an ancestor on either path.
Applying the rule where the inputs separate the derived variable withdrew more edges; [a measured test](derived-cause-has-bound-zero.md) decides those pairs instead.

**Test.** `test_derived_variable_does_not_replace_two_inputs_that_both_have_an_effect` in `tests/accuracy/test_withdrawal_rules.py`. The open case is an expected failure there.

**Ordinal sums.** An independent test of this fix, by a model, showed the same false edge for a count of three conditions. The rule now includes a discrete variable with more levels than each of its discrete inputs.
In 120 unused studies of that test's generator, false `adjacent` edges fell from 3 to 1, and true ones from 752 to 735. The test is `test_ordinal_count_does_not_replace_the_conditions_that_it_counts`.
A further test showed that the edge remains if an input is declared continuous, or with as many levels as the sum. The declarations do not tell that from a grade.

**Any discrete derived variable.** A sweep of nine kinds (counts with those declarations, capped counts, grades of 3, 5 and 10 levels, two flags, a maximum) showed the false edge for most of them. Three changes:

- A variable also counts as a sum if a linear fit on its inputs leaves under 5% of its variance in the pooled correlations.
- An input's separation given the sum does not count if each other input is in the set or has an edge with the effect.
- Any other discrete variable loses its own edge if none of its inputs is separated. The inputs keep theirs.

In 720 unused studies (seeds 30000 to 30719), false `adjacent` edges fell from 19 to 2, and false separations from 13 to 10. True `adjacent` edges at the effect fell from 1,091 to 1,021, all beside counts and 10-level grades.
The weighted mean of the open case is `adjacent` in 16 of 60 noise draws, against 29.

Failed attempts, in 360 tuning studies with 564 true edges: also withdrawing the inputs' edges beside a flag left 341. A limit of 10% included the 5-level grades, and cost 54 more edges for no error.
Counting a withdrawn separation as an edge in the second change added 2 false unresolved pairs to a registry.

**Open.** If the inputs' effects are proportional to their weights within the noise, the answers are within the noise of those of an effect of the sum. A method that states the one states the other.

The tests are `test_ordinal_count_does_not_replace_its_inputs_with_any_declaration` and `test_flag_of_two_conditions_does_not_replace_the_one_with_the_weaker_effect`.
