# A planted violation of the checker was now and then not reported

**Found by** a run of CI on an overloaded machine.

**Symptom.** `pause_for_a_column_that_the_absent_site_has_shown_to_be_empty` was not reported.

**Cause.** The edit relied on the recorded run for a confirmed upload of that site's moments. If a fault cuts off the response, the pause is justified.
It failed in 1 of 6 repeats, and for each of 5 sites when their uploads were marked as failed.

**Fix.** The edit adds that offer and upload itself, and is reported in all of those histories. The checker's rule is unchanged.

**Test.** `tests/checker/test_faulted_runs.py`.
