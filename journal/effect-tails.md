# Tails that a marginal invents, omits or suppresses

Three errors of `effect` came from trusting a marginal's tail. The released bytes must stay, so `effects/tails.py` changes how they are read.

## A false tail

The noise of an empty bin can pass the histogram's threshold, and put a 99.9% quantile at 49 where it is 21. An outer quantile is now replaced by the log-normal continuation of the inner ones, here 21.9, if all of these hold:

- Its tail has fewer records than the noise can put in one bin.
- It is over 4 times as far from the previous quantile as the continuation.
- At most one cohort, or a quarter of them, shows that. A real cluster of outliers recurs.

A site's features still follow its released quantiles, so `decode_marginals` is unchanged.

## An omitted tail

With 97% of the values at a detection limit of 8, about half of the sites released a 99.9% quantile of 11.4 where it is 30, since each bin of the tail was within the noise.
Such a site clips at 12, and seemed both precise and unclipped: it gave 0.11 with a deviation of 0.007, for a true 0.23. The other sites gave 0.10 to 0.47, from polynomials that were fitted to quantiles of 26 to 74.

| Change, where few values differ from a tied median | Gain |
|---|---|
| The clipped share is bounded by the first feature's mean square, over its mean times the clipping distance | It needs no quantile. The moments now give only the correlation on all 10 seeds |
| Only the first feature is used | The sites' correlations were 0.02 to 0.11, and are 0.08 to 0.11 |
| The search's regressions leave such a cohort out | Their units came from the same quantiles |
| A fit's range reaches 9 times the distance of the 99% quantile | A fit gives the difference, even if no site saw the tail |

On seeds 301 to 309, at limits of 4 to 12, the fits covered the unclipped difference in 51 of 54 studies. The misses had a limit of 12, where the fit's stated range omits 8% of it. The moments gave 8 differences, all covering.
The moments usually cannot give the difference: over half of it lies beyond the clipping distance of 12, and no stored answer has those values.

## Suppressed levels

A site counts a suppressed level as the nearest released one, in the moments, in the search and in a fit. Cohorts that differ only in where those records lie have the same answers, so no estimator can locate them.
[Earlier attempts](bugs/effect-of-suppressed-ordinal-tail.md) assumed a decay. The interval now adds the worst case: the suppressed count, plus its noise, fills the farthest levels up to the count gate, at the exposure's largest leverage.
In three studies of a flat tail on seeds 301 to 309, all 36 intervals cover, but the estimate is 10% to 16% of the truth, and the margin 5 to 19 times it. Its sentence says why.
Fits and the search's regressions had no allowance at all. One suppressed neighbouring level at 100,000 records still leaves a margin under 0.04 on a difference of 0.5.

An exposure with 0.3% of its records on far levels had a slope that was 9% too large, at a margin of 2%, in 9 of 9 fits. A fit now leaves out suppressed levels that could change the slope by 2%, and the moments allow for them.
