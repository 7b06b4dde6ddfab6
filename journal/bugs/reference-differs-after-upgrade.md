# After an upgrade, the reference silently gave another graph

**Found by** an independent test, by a model.

**Symptom.** A cluster of 0.11.0 with 3 sites was upgraded, and searched again. `reference --seed --roster-from` of the new graph exited with 0, and `graph diff` listed 3 changed pairs, with "The data, the roster and the settings are the same".

**Cause.** The sites keep their paid answers of version 4, which the reference computes as version 5. Neither the cohort id nor the roster states the [version](../answer-versions.md).

**Fix.** If its graph differs, the reference compares its answers with those of the bundle, and exits with 2 if one differs. Cost: such a graph has no reference until the sites' next changed exports. `verify` still recomputes it from the answers.
Without the bundle, this graph was refused for its roster version.

**Test.** `test_reference_refuses_a_bundle_with_answers_that_it_does_not_recompute` in `tests/cli/test_reference_input.py`.
