# An addition was not recognized after the dictionary gained a column

Found by an independent test of the fixes to a site's cohorts, by a model.

**Symptom.** Without identifiers, a repeated `--add` added its 10,000 patients again, and their second release was not counted. With identifiers, the recovery of `cohorts/` refused that `--add`.

**Cause.** `snapshot` kept additions that were frozen under the earlier dictionary, and a repetition was recognized by the digest of all columns.

**Fix.** A candidate is compared in the columns of each earlier cohort. `site.json` lists the variables that a kept addition predates, so this also works when its copy is lost. A renewed copy takes no new approved column, because that would change its id. Cost: one more pass over the addition for each distinct set of columns.

**Test.** `test_repeated_addition_with_a_new_column_changes_no_offer` in `tests/site/test_kept_additions.py`.

A further test, by a model, found the same refusal where a mapping file, not the dictionary, adds the column. An intact addition now also records the columns
that it lacks. Test: `test_lost_addition_is_recovered_after_the_export_has_gained_a_declared_column`.
