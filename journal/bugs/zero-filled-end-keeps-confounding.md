# An adjusted effect within a subgroup had the wrong sign if an export had zeros outside it

Found by an independent test of the method, by a model. Release 0.4.0 has it too.

**Symptom.** A steroid and the days in intensive care, both with `applies_if icu=1`, were exported as 0 for other patients. Given severity, a difference of -0.15
was +0.34 (0.10 to 0.57). If three of four sites lacked `icu`, it was +2.75.

**Cause.** The [earlier fix](effect-of-zero-filled-subgroup.md) kept a filled exposure, and a filled outcome with the exposure's subgroup, and added the selector as a covariate.
But a filled variable's slope on any other covariate is 0 outside the subgroup, so an additive fit removes only part of the confounding. A cohort without the selector was never checked.

**Fix.** For an effect within a subgroup, a cohort that fills either end is left out if there is any covariate besides the selector. The effect is refused, with that cause, if no estimate remains.
A cohort without the selector counts as filled if it has clearly more values than the subgroup has at the median cohort with the selector. If no cohort has the selector, nearly
complete or mostly zero values count, and the title names no subgroup.

**Check.** A sweep asked 144 questions: each end and one covariate is undeclared, empty outside or filled, and each end is binary or numeric. Against statsmodels, 4 to 8 intervals
missed by over 0.02 in each of three studies, also with binary outcomes and with covariates of the same subgroup. On three unused seeds, two with sites that lack the selector, none does.

**Cost.** The sweep's refusals rose from about 14 to 66, all with a filled end. Many of those estimates were right. A site without the selector is also left out if its subgroup is merely larger than the others'.

**Rejected.** Keeping covariates of the same subgroup: binary outcomes then missed, with -1.08 for a log odds ratio of -0.39.

**Open.** The sweep also found a case without any zeros. If only the exposure has `applies_if`, and a confounder acts on the outcome only in that subgroup, -0.15 is +0.22 (0.17 to 0.28).
The fit needs the covariance of outcome and confounder within the subgroup. That is a product of three variables, and the moment answers have only products of two. A copy of the outcome with the same `applies_if` gives the right effect.
A site without the selector whose zeros are hidden by many more missing values than other sites have is not detected.

**Tests.** `test_zero_filled_end_is_not_adjusted_for_a_further_covariate` and the next three in `tests/effects/test_validity.py`. The fifth is the open case, and is expected to fail.

## Records with an empty selector

An independent test of that fix, by a model, got an odds ratio of 11 for a true 0.67 where sites exported the selector as 1 or empty. That was a regression. With zeros outside the selector's own subgroup it got 8.2, as before the fix.
Both checks had ignored a cohort's records with an empty selector. Each cohort's share of values is now compared with the subgroup's share by its own selector:
`test_zeros_in_records_with_an_empty_selector_are_detected`. Zeros in under a tenth of the records are not detected there.

**Cost.** A site that has only the subgroup, and lacks the selector in over a tenth of its records, is left out.
Correct exports without the selector are still refused if the only site with it has many missing values. Comparing with the subgroup's share instead would miss filled exports with as many missing values,
so the refusal stays. It now states a suspicion, and names the remedy of exporting the selector.

A third test showed that a checkbox can have two levels, a few explicit zeros, or be the outer selector. A selector now counts as one if over 90% of its values lie in the subgroup.
It also showed a failed attempt: requiring detected zeros at every checkbox site for an effect over all records. One site's missing values hid its zeros, and its effect was given as the subgroup's. That is undone.
As a further cost, a correct export is refused if its selector is missing mostly within the subgroup.

**Replaced in 0.8.0.** Sites now apply `applies_if` to each record, so the detection and the tests named above are deleted. `tests/effects/test_subgroups.py` checks that values outside a subgroup change nothing.
