# A negligible learned shape cost a registry an eighth of its edges

**Found by** a benchmark run during this release's development, by a model.

**Symptom.** On `registry` with 300 variables, 40 sites and 10 million rows, the true `adjacent` edges fell from 810 in release 0.10.0 to 710.

**Cause.** The [new fit of the profiles](../date-shapes.md) found a shape of `age`, which correlates at most 0.018 with any variable. A moment test counts the whole path through a conditioner with shapes as its lack of fit, the linear part too. `age` causes most variables.

**Fix.** That rule applies to a date, and to a shape with a credible correlation above 0.05. The study then has 796 true and 2 false `adjacent` edges. The checks of replication and of merged levels leave about 30 pairs `unresolved`.

**Cost.** A weaker shape biases a moment test by at most about 0.0025, which no bound covers.

**Test.** `test_weak_shape_of_a_common_cause_leaves_the_moment_test_its_verdict`.
