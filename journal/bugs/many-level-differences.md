# Effects of a variable with many levels missed the truth

Found by an independent test of effects, by a model. Release 0.3.0 has it too. A sweep over 30, 60 and 200 levels, at 4 sites of 20,000 or 250,000 records, found the last three causes.

| Cause | Fix | Worst case covered before (seeds 5000 to 5003) | After (5100 to 5103) |
|---|---|---|---|
| The noise on a variable's own 199 by 199 covariances exceeds their eigenvalues. A true 0.5 became 0.76 | Beyond 8 features, that block is computed from the level shares that the features' means imply | 35 of 96 | 94 of 96 |
| A site counts suppressed levels as its commonest one, which was the reference | That level has no estimate at a site where they add over 2% to it. The reference is the commonest level without such records | 26 of 59 | 90 of 92 |
| Suppressed levels of a covariate are not adjusted for | The allowance grows by twice their odds times the adjustment | 2 of 8, with the first fix alone | 8 of 8 |
| The synthetic population confounded only 6 levels of the exposure, so it missed most of the bias of odds ratios | It confounds all 25 reported levels, or fewer beyond 31 covariate features | 61 of 96 | 96 of 96, and 90 on the first seeds |

**Cost.** At small sites the reference can be the second commonest level, and the commonest then has no contrast.

**Failed attempt.** For the last cause, adding the spread of the modelled levels' corrections to the allowance still covered 61 of 96: those corrections were all too small.

**Suppressed levels of a strong confounder** still missed in 9 of 12 studies (seed 7100), and could reverse the estimate. Their confounding is now extrapolated from the released levels and subtracted.
With 200 levels at sites of 100,000 records, an error of 0.39 fell to 0.13, and to 0.07 and 0.02 on two unused seeds. All 36 intervals on those three seeds cover.
Where half of the records have suppressed levels, the estimate can still have either sign, inside a margin of 1 to 3.

**Tests.** The five tests of levels in `tests/effects/test_validity.py`.
