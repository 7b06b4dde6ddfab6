# A fit of release 0.10.0 kept its bias

**Found by** a model, while it fixed the suppressed levels.

**Symptom.** After an upgrade, a stored fit "adjusted for haemophilia" still gave a harmless drug an odds ratio of 1.36 (1.03 to 1.94), and `--fit` returned it for free.

**Cause.** A fit of code version 3 counted suppressed levels as released ones. Its answers cannot be corrected.

**Fix.** `list_merged_regressors` finds such a fit, and no reader shows it. `effect` names the cause, and `--fit` starts a new fit. The bundle keeps it unchanged.
Widening the interval was rejected: it needs the marginals, which a graph of an earlier release does not read. There the plan decides, since a suppressed level has no indicator.

**Cost.** The new fit is charged. A fit with a declared but empty level is withheld too, since no answer shows that a level is empty. On an earlier graph, so is any fit of an ordinal exposure.

**Test.** `test_fit_of_code_version_3_is_not_shown_as_adjusted_for_a_suppressed_level`, the test after it, and `upgrade_serves_biased_fit.py`.
