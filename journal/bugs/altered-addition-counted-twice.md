# A repeated addition with other columns or values was counted twice

**Found by** a review of untried leads, by a model, and reproduced with the steward's commands.

**Symptom.** `--add` accepted known patients again, so their second release was not counted against their budget:

- Without identifiers: 15 records repeated with one column fewer, and 1,000 with only their discrete columns.
- Without identifiers: 1,000 records with one column read otherwise, as after a corrected mapping file or an upgrade.
- Without identifiers: 500 copies of the first export, once any addition had a single column.
- With identifiers: `1234,0` and `1,234E+03` beside a known `1234`. An independent test of the steward's commands, by a model, added Spark's `1.234E3`.

**Cause.** Only the new cohort was projected onto the shared columns. The check for copies needs equality in every variable, and used the columns
that all cohorts share. Identifiers were normalized for a decimal point only.

**Fix.** Both cohorts are projected, and a repeat with fewer columns leaves the frozen copy alone. An addition is refused if a cohort of its size equals
it in most varying columns, one of them with 10 or more values. Copies are sought once for each set of shared columns. A decimal comma and an unsigned exponent are normalized,
and an addition is also compared under the spellings that earlier releases hashed.

**Cost.** Two more passes over an addition's identifiers, and over the first export's when it is repeated.

**Not covered.** Without identifiers, a repeat in which both the row count and a whole column differ. `test_repeated_addition_with_another_row_count_and_a_changed_column_is_refused` is an expected failure.

**Rejected.** Comparing the file's path and time: a job that renames prepared files to one path would be refused.

**Test.** `tests/site/test_repeated_additions.py`.
