# Missing values in the moment test

## Problem

A conditioner that is missing blocks nothing on those rows. The right population for a test is its complete cases,
but that needs a moment of one more order for every incomplete variable.

## Options

`python -m experiments.moments_missing_values`: exact linear moments, 630 true nulls, and the share whose partial
correlation exceeds 0.01 plus four standard errors.

| Design | Missing completely at random | Panels missing by other variables | Cost |
|---|---|---|---|
| Zeros for missing values, masks as conditioners | 4.4% | 5.7% | One mask for each variable |
| **Pairwise-complete covariances** | 0.3% | 3.3% | The same |
| One Gram matrix for each panel, pairwise inside it | 0.3% | 2.7% | Answer size and memory times the number of panels, and more noise |
| Complete cases | 0.3% | 0.6% | One query for each test |

We expected a Gram matrix for each panel to close most of the gap. It closes a fifth. It restricts a test to one
panel, and the remaining bias comes from X, Y or another conditioner in a different one.

A correction of pairwise covariances from the shifts in means, as in Heckman's model, was not built. It is right
to second order for normal variables, but the variance of a binary cause of missingness changes at first order.

## Choice

The moment test uses pairwise-complete covariances, from the same Gram matrix with one mask for each incomplete
variable. The mask is 1 on the rarer case, which adds less to the norm. Three things make that safe enough:

- The variance of a cell includes the sampling error of each covariance's own record count.
- The masks show how far each variable's mean moves where another is observed. That shift is 0 when values are
  missing completely at random, so no power is lost there. Otherwise it scales a term of the misfit
  (`misfit-allowance.md`).
- Row-level tests on complete cases then examine the edges that remain.

Even complete cases are biased when missingness is a common effect of X's and Y's causes: unconditional nulls in
`missing_panels` reach 0.11. The search removes such a pair once it conditions on those causes. Of the 11 nulls that
`benchmarks.moment_null` rejects in `missing_panels` at 10 million rows a site, 5 are dependent among their complete
cases too. The other 6 are bias of the pairwise covariances beyond the allowance, with effects of 0.005 to 0.025.
