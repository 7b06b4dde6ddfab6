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

A correction of pairwise covariances from the shifts in means, as in Heckman's model, was not built at first. It is right
to second order for normal variables, but the variance of a binary cause of missingness changes at first order.

## First choice: pairwise covariances and an allowance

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

## Correcting the covariances

The allowance kept rejections near 1% only by calling many nulls inconclusive, and each of those can leave an `unresolved`
false edge. Of 2,431 nulls in 24 studies of `missing_panels` (a million rows a site), 15 were rejected and 161 inconclusive.
Nulls without conditioners, which the benchmark then left out, had no allowance at all: 62 of 1,313 were rejected.

If a panel is missing depending on complete variables, its regression on them is the same among its own records as among all.
With S for the complete variables' covariances among all records and T for those among the panel's,

    cov(panel, anything) = pairwise cov + cov(panel, complete) (inverse(T) - inverse(S)) cov(complete, anything).

The Gram matrix lacks T. It has only the means of the complete features among the panel's records. We model the difference of the
inverses as two parts:

- **A block for each variable.** Reweighting the variable's marginal by its shifts in mean gives its own block of T: exactly for a
  discrete variable, and through its polynomials for a continuous one. Iterative proportional scaling then matches those blocks.
  This part moves no zero of the inverse between different variables, so an error in it keeps their conditional independences.
- **One direction**, the predictor of a logistic selection. This is Heckman's term. It correlates independent causes of missingness.

So our earlier objection to Heckman's correction was right, but the means already hold the variances that it lacks.

Options not built: weighting records by their inverse propensity at the site needs a further charged round, and we expected it to
multiply both the sensitivity and the variance. Rescaling each pair by its own variances would break a null given a binary
mediator, which plain pairwise covariances get right.

Figures are from a NumPy prototype, on the 24 studies above (tuning seeds). "Weight" multiplies the old allowance.

| Variant | Weight | Rejected | Inconclusive | Root mean square of the nulls' effects | Direct effects lost of 792 |
|---|---|---|---|---|---|
| No correction | 1 | 15 | 161 | 0.0173 | 8 |
| No correction | 0.3 | 126 | 113 | 0.0181 | 1 |
| Correction | 1 | 4 | 12 | 0.0045 | 7 |
| Correction | 0.3 | 12 | 13 | 0.0050 | 1 |
| Blocks alone, without the direction | 0.3 | 41 | 41 | 0.0080 | 1 |
| Two panels' corrections added, not fitted jointly | 0.3 | 15 | 17 | 0.0054 | 1 |
| Also recentring a panel's polynomials for the other panel | 0.3 | 7 | 12 | 0.0046 | 1 |
| At most 24 anchor features | 0.3 | 13 | 13 | 0.0050 | 0 |
| One sweep of scaling instead of three | 0.3 | 15 | 14 | 0.0054 | 1 |

The joint fit and the recentring gained no F1 in 12 studies of 60 variables, and the joint fit's cost grows with the square of the
number of panels. Neither was kept. 16 anchor features were too few (22 rejected instead of 5), and 64 added noise (`combined`: 8
false edges instead of 4), so the limit is 32.

**The correction needs its own allowance.** Alone it left 51 of the 1,313 unconditional nulls rejected, since the direction's
curvature is only approximate. A pair's misfit now includes half of its correction and 2% of its shift. In a larger set, that took
99 of 1,774 to 11. Either term alone left more: 28 of 1,677 with half of the correction, and 30 with 2% of the shift.

**Wrong guess: the correction also helps small sites.** At 10,000 rows a site it lost up to 98 of 396 direct effects instead of 81,
and the nulls had no bias that the noise did not hide. A variable is now corrected only if the noise on its correlations is under 0.02.

**Wrong guess: strata can be corrected in parallel.** The correction is about 4,000 short calls for each stratum. 16 strata took 2.6 s
on one thread and 26 s on 16, which passed the interpreter lock to each other. Under a lock they take 2.2 s. A stratum with 300
variables and 30 panels costs 0.15 s, and one without informative missingness almost nothing.

The implementation, on tuning seeds, with moment tests alone:

| | Before | After |
|---|---|---|
| `missing_panels`, 1 and 10 million rows a site: rejected and inconclusive, of 3,218 nulls | 17, 231 | 1, 22 |
| The same: direct effects lost of 1,056 | 10 | 2 |
| `combined`, 1 million rows a site: rejected and inconclusive, of 1,184 | 13, 21 | 2, 5 |
| `missing_panels`, 6 studies of 60 variables: F1, false, missed | 0.960, 48, 8 | 0.990, 7, 7 |
| `combined`, the same | 0.972, 21, 17 | 0.981, 9, 17 |

### Missingness that the model does not describe

The simulator's panels are logistic in two variables, as the model assumes. So we also wrote ten other mechanisms: a sharp
threshold, one sex only, an "or" of causes, a U-shape, opposite signs for two panels, nested panels, an incomplete cause, a value that
hides itself, a discrete incomplete variable, and a duplicated cause. Each has 12 nulls, at 30,000 and 300,000 rows a site.
Rejections fell from 20 to 7 of 240, and inconclusive verdicts from 20 to 7. Two direct effects at 30,000 rows became inconclusive.

Six of the seven rejections have a variable that is never recorded beyond a threshold or for one sex, as the conditioner. Its
relation to that cause cannot be extrapolated to the other patients.

**Our mistake: single nulls did not show a lost edge.** Whole searches on these mechanisms lost the edge between age and a test that only the
oldest quarter gets: the correction turned an effect of 0.19 into 0.005. To bound its amplification we had let every value be selected at 0.15
of the mean rate or more, and that invented mass dominated the variance of a truncated age. Now the bound is a floor of 0.4 on each feature's
variance, and a group is left uncorrected if it keeps under 0.4 of a continuous or ordinal anchor's variance. The floor alone, at 0.15, 0.3 or
0.45, did not restore the effect given a second parent. Truncated ages kept at most 0.31 of their variance, and the simulator's logistic
panels at least 0.48.

Two of those 18 searches, both at 30,000 rows a site, are still worse than without the correction. With an "or" of two causes, a moment test
becomes inconclusive and a complete-case test then removes the edge between the causes. With opposite signs, the two panels get an `unresolved`
edge. Four false edges in the other searches are gone.

## A variable that few records have

A child of z with 3% of its values, in 600,000 records, was "fixed given z" and so untestable, and 17 of 18 edges stayed `unresolved`. The
basis of z had 8 polynomials, which suits its own count. Their covariances with the sparse variable were mostly noise, and explained it. Now a
covariance with a polynomial beyond the cubic is set to 0 if that polynomial would not be kept at the pair's count and the value is within 3
deviations of its noise. The study then has 12 edges, 7 of them `unresolved`. In 60 null studies and 12 searches with panels, no count of
errors moved by more than 1.
