# `iod`, `explain` and `adjust` misread a pair without power

**Found by** an independent test, by a model (`pair_without_power_is_misread.py`).

**Symptom.** With `--algorithm iod`, no consistent graph had the true edge of a `never_observed` pair. For a date that all 24,000 records have, `explain` said that two variables are observed together in too few records, and `adjust` that no test has the date.

**Cause.** The status gained a [second meaning](../tests-without-power.md). IOD took the independent tests of every pair without an edge as constraints, and the sentences described only the first meaning.

**Fix.** Only the independent tests of a `separated` pair constrain the graphs. The sentences say that no test has enough power.

**Cost.** IOD lists more graphs if a pair lacks power.

**Tests.** `test_iod_lists_graphs_with_and_without_the_edge_of_a_pair_without_power` and `test_explanation_of_a_tested_pair_without_power_denies_neither_its_records_nor_its_test` in `tests/accuracy/test_low_power.py`.
