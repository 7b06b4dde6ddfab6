# An adjusted effect kept the confounding by an interaction

Found by an independent test of the clients, by a model.

**Symptom.** Age raises a treatment and lowers bone density in women only. Given age and sex, a difference of +1.0 was -1.21 (-1.34 to -1.08).

**Cause.** The estimate came from the moments, so it was additive. Its bias is the product of two covariances: those of the exposure and of the outcome with age times sex.
Each is a product of three variables, and the moment answers have products of two.

**Fix.** An adjusted effect comes from a [fitted model](../fitted-effects.md), which has the products of its covariates. The same holds for an exposure's own subgroup, which is a filter of the fit.

**Cost.** An adjusted effect that no stored regression gives needs `--fit`, and part of the yearly allowance.
