# An assumed adjustment ignored the selectors

Found by an independent test, by a model (`assumed_adjustment_ignores_selector.py`).

**Symptom.** `adjust --assume-no-hidden-confounding` identified the effect of a drug on intensive care among admitted patients, although the drug causes admissions. A harmful drug got an odds ratio of 0.59.

**Cause.** `assume_adjustment` repeated only one of the checks of `find_adjustment`.

**Fix.** Both call `_describe_records` (variables without data, the population, selection bias) and `_describe_selector`. Under the assumption, no selector of the outcome or of a covariate may be a possible effect of the exposure. It has no cost.

**Test.** `test_assumed_set_needs_selectors_that_the_exposure_cannot_affect`.
