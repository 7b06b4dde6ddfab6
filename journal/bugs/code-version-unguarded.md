# No test required a new code version

Found by an audit of the tests' history, by a model.

**Symptom.** Answers once changed without a new version, and only a fault campaign showed it.

**Cause.** The test that reproduces the stored graph had been deleted. Its successor hashed only the parameters.

**Fix.** The test is back, unchanged, on the newest fixture. Another recomputes the answers of release 0.3.0 from its records. No cost.

**Test.** `test_answers_tests_and_graph_change_only_with_a_code_version` and the next test in `tests/formats/test_stored_formats.py`.
