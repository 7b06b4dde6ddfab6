# Open: a follow-up time outside its outcome's subgroup changes the answers

**Found by** an independent test, by a model: `subgroup_time_changes_answers.py`.

**Symptom.** An event has `applies_if`. Its effect is 0.111 if the export holds a time of 0 for the other patients, and 0.147 if it holds none. Effects on that event can be refused. An export with empty times there avoids it.

**Cause.** `queries/subgroups.py` removes the outcome outside the subgroup, but not its time. The time's marginal then describes the zeros.

**Fix.** Not released, because it changes the marginal answer. In `experiments/answer_version_5/noise_floor.patch`, a time exists only where one of its outcomes applies. With it, the script and its control exit with 0.

**Test.** `test_time_outside_the_subgroups_of_all_its_outcomes_is_missing`, an expected failure.
