# A follow-up time outside its outcome's subgroup changes the answers

**Found by** an independent test, by a model: `subgroup_time_changes_answers.py`.

**Symptom.** An event has `applies_if`. Its effect is 0.111 if the export holds a time of 0 for the other patients, and 0.147 if it holds none. Effects on that event can be refused. An export with empty times there avoids it.

**Cause.** `queries/subgroups.py` removes the outcome outside the subgroup, but not its time. The time's marginal then describes the zeros.

**Fix.** In answer version 5, a time exists only where one of its outcomes applies. The first version of the fix changed only `read_block`, and its test passed, but the marginals read packed blocks, which bypassed it.

**Test.** `tests/queries/test_subgroup_times.py`.
