# `applies_if` created false edges and false separations

Found by independent tests of the statistics and of a registry, by a model.

**Symptoms.** Measurements of one subgroup formed a clique. A column with 0 outside its subgroup joined its effects. Causes of a variable in a small subgroup were `separated`.

**Cause.** Covariances with a subgroup's variable were shrunk to all records. Two such variables kept the product of the selector and each common cause.
Thresholds and the bias bound were not shrunk. The share came from the selector even where every record had a value.

**Fix.** Two variables of one subgroup are tested on its own covariances, given the selector (`subgroup_tests.py`). With one such end, effects and bounds are scaled
to the subgroup. The share is at least the observed one. Weak edges between conditions that only one sex has are withdrawn, with a reason that names `applies_if`.

**Cost.** The pairs of such a clique often stay `unresolved`, because the averaged correlations still propose them. A test's effect with such an end has another scale than before.

**Attempts that failed.** Dividing by the root of the share alone gave 0.85 for a correlation of 0.71; the other end's variance also differs in the subgroup.

**Tests.** `tests/accuracy/test_clinical_shapes.py`, `tests/independence/test_bias.py`.
