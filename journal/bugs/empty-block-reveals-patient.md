# A population's search showed one patient's value

**Found by** an independent test, by a model.

**Symptom.** A site was `site_error` in the population `diabetes = 0` exactly if the one patient of its first added file had diabetes. The refusal had no noise and no charge. An export sorted by date failed likewise.

**Cause.** `FeatureReader.compute_sums` planned its kernel on block 0, which a population can leave empty, and `plan_runs` raised on it. The existing test of degenerate records had no population.

**Fix.** The plan uses the first block that has a record, or the dense kernel. The sums do not depend on the plan, so no answer changes. A test runs every kind of query on layouts with empty blocks. Charging a failed pass was rejected: a full disk would then use up the round, and a charge adds no noise to the failure.

**Test.** `tests/site/test_population_layouts.py`.
