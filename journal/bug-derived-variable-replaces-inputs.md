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
Applying the rule where the inputs separate the derived variable withdrew more edges; [a measured test](bug-derived-cause-has-bound-zero.md) decides those pairs instead.

**Test.** `test_derived_variable_does_not_replace_two_inputs_that_both_have_an_effect` in `tests/accuracy/test_withdrawal_rules.py`. The last test there is the open case, and is expected to fail.
