# The quorum undercounted a missing site

**Found by** an independent test of the core, by a model.

**Symptoms.** A site with three cohorts refreshed and then failed: the official graph was published with 57% of the records. The only site that measured a variable failed,
while the others had an empty column for it: the graph lost the variable's edges, and gained a false one. A site added 180,000 records and failed: they counted as 0.
A site that awaited its approval during a recovery counted with no variables.

**Causes.** A site whose new cohort had no count was estimated by its largest single cohort. Lost variables were compared by column name.

**Fix.** Such a site, and one without an approval, counts as in its last roster. A site with additions has already charged each one's count, so its offer
states their sum, if that is 40 standard deviations above the gate. A variable is also lost if a missing site's stored moments have features for it, and no remaining site's do.

**Cost.** More searches pause. The leader reads those answers once for each search that lacks a site. A new snapshot has no charged count, so its growth is unknown until the site answers.

**Test.** `tests/coordinator/test_quorum_history.py`, `test_addition_counts_in_the_quorum_before_its_site_has_answered`.

## Three more cases

The first two were found by an independent test that checked clients' records, by a model, and the third by a review, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The only site that measured a confounder was down before it had answered, and the others had an empty column. The official graph had a false edge | A cohort without stored moments measured nothing | It may measure every variable that it offers |
| A site refreshed from 10,000 to 100,000 records during a pause, and made up for a missing site with 43% | A submitted cohort without a count was estimated by the site's later snapshot | It is estimated by the last roster before it, and at most by the later snapshot |
| After a restore, a site that had no roster yet and never reconnected took its variables with it | Its unconfirmed offer was ignored | That offer stands in until the site sends one |

**Cost.** If a variable is empty or constant at every available site, a search pauses while a site that offers it in an unanswered cohort is missing, even if it is empty there too.

**A regression,** found by the fault checker. With a column that is unusable everywhere, a site that was over budget before its first answer paused every search for good.
Such a site now counts with what its last roster measured. **Open:** a site that is down before its first answer still pauses the search until it returns. The coordinator has the same
offers and answers whether that site measures the variable or not, and publishing can give a false edge. Test: `test_column_that_is_constant_everywhere_pauses_no_search`.

An attempt counted a missing site only with the variables that its stored answers show. The expected failure then passed, and 4 of the other 25 cases of `test_quorum_history.py` failed:
each stopped pausing for a required variable that only the missing site measures. A timeout would only delay that. The offer cannot say which columns are usable, because one record can decide it, and no charge covers that statement.
Since no variable is required by default, only a search that asks for that variable waits.

The same pause followed every unanswered addition or merge, as an independent test of this fix, by a model, found. The snapshot's answered cohorts now decide.
The cost: if a site begins to measure a variable in an addition and fails before it answers, the graph lacks that variable, as the previous one did.
Test: `test_unanswered_addition_or_merge_does_not_make_a_constant_column_count_as_lost`. A review, by a model, found that this first lost a variable that only a replaced pool
had measured. So the last roster also counts while a cohort is unanswered: `test_variable_that_only_a_replaced_pool_measured_counts_as_lost`.

The checker's study has such a column, so its run in CI failed whenever a fault hit a site before its first moments. That pause is the documented quorum,
and the alternative is the false edge above. The checker now accepts it only if no other site has enough values of the named variables, and no moments of the absent
site's snapshot were stored before the submission. `pause_for_a_column_that_the_absent_site_has_shown_to_be_empty` plants the other case.
That rule first also accepted a pause for a site over its budget, which is the regression above, as a review by a model found.
Such a site no longer justifies one: `pause_for_an_empty_column_of_a_site_that_cannot_pay_for_its_moments`.
