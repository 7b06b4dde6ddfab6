# Which statistic a row-level test releases

## Problem

Moment tests are additive and use pairwise-complete moments. With them alone, adjacency F1 was 0.79 to 0.88 on
discrete networks (17 to 32 false edges beside 62 true ones) and 0.91 to 0.97 with laboratory panels missing. Row-level
queries must repair that in one round trip, with 40% of a search's rho (0.05) for all of them, and with the same
bytes on any machine.

## Options

These were compared by noise arithmetic alone, for 300 queries and a site of 1 million rows. Only the last two were built.

| Option | Noise on a correlation | Why not |
|---|---|---|
| Gram matrix within each cell of a grid over the conditioners | about 0.015 | Every cell adds noise. |
| Fit the models on a noisy grid, then one pass for residuals | about 0.001 | The grid is too coarse from four continuous conditioners on. |
| One wide table over a pair and six candidates, serving all subsets | about 0.002 | Discrete only, and the separator's key would depend on the wide set. Guessing parents was enough ([selection](row-level-selection.md)). |
| **One table for each test**, for discrete variables | 0.0002 | Chosen: one pass, 6 ns a row. |
| **Noisy fits at the site, then the residuals' covariance** | 0.0006 | Chosen for the rest. The bias is the product of the two models' errors. |

A table gives two statistics. The pooled one (Cochran-Mantel-Haenszel) survives sparse strata. The stratified one
(Pearson) sees effects that cancel: on one true edge, moments gave 0.003 and the table 0.127.

## What each change to the regression gained

Null tests on one site, conditioners explaining up to 75% of the variance, 12 noise draws, rho = 0.05 / 180. Each cell is
the mean and standard deviation of the estimate, times 1,000. The truth is 0.

| Change | Linear, 600k rows | Interacting, 600k rows | Linear, 150k rows |
|---|---|---|---|
| Spline of hats only, one gradient step, ridge 1.25 times the noise's norm | 18.9, 4.8 | 15.6, 5.7 | 34.5, 13.1 |
| A redundant linear column as well | 1.4, 3.5 | 2.3, 3.5 | 14.3, 17.1 |
| The same without the gradient step | 1.0, 4.5 | 5.4, 4.4 | -0.1, 28.9 |
| With the step, ridge 1.0 | -1.2, 4.1 | -0.6, 11.7 | -53.7, 224 |
| With the step, ridge 2.0 | 0.3, 3.4 | 3.7, 3.2 | 11.1, 12.4 |
| Larger column scales, no step, ridge 3 | 2.1, 2.9 | 12.7, 3.7 | 14.1, 8.9 |
| The same with the step | -0.2, 1.6 | 4.9, 2.1 | 4.9, 8.7 |
| No step, ridge 5 | 2.0, 1.9 | 19.9, 2.6 | 14.1, 11.5 |

The ridge is 2.5. The linear column was the largest gain, and I had not expected to need it, since the hats span it. But
the ridge shrinks the tails' hats for x and y alike, and that shared error is a false correlation.

Clipping residuals at 2 standard deviations, not 3, halves the sensitivity of their product (11.6 to 5.2 residual
variances) and shrinks a Gaussian effect by about 1%. Giving a regression 4 and then 6 times a table's rho, for fewer
regressions, cut its noise further. Those two were changed together with the selection, so their separate gains in F1 are unknown.

## Wrong guesses

- **Clipping each Newton coefficient to keep a rare outcome stable.** The basis is overcomplete, so clipping breaks
  cancellations between columns. Two independent rare outcomes got a correlation of 0.129, and an odds ratio of 2.73 came
  out as 2.85. A bound on the step's root mean square in log odds gives 0.001 and 2.729. Only the comparison with
  statsmodels showed the second fault. Three or four Newton steps seemed to gain nothing over two. That was wrong for
  rare outcomes with strong risk factors ([speed](row-level-speed.md#a-fault-that-the-rewrite-exposed)).
- **Fixed bins for the fitted probabilities** behind the odds ratio: 13% too low for 1% outcomes. With bins relative to the
  prevalence, four seeds were within 3.1%.
- **Splines would be fine enough.** A threshold that x and y share leaves a bias of about 0.01 at any record count. An answer
  now estimates it from the finest detail that both splines fitted. I first calibrated the factor on a step between two
  knots (0.2); with the step at a knot, 71% of null tests were then `dependent`. It is 0.45.

## Left as it is

- The p-value ignores misfit; only the verdict subtracts it. Putting misfit into the variance would make p valid, but would
  widen the interval about 25 times at 10 million rows in the threshold case, so that no such false edge could be removed.
- A record whose design row exceeds the norm bound is left out: 2% with two correlated conditioners. That selects on the
  conditioners alone, so it keeps the null, but it costs a rare outcome some of its cases (intervals 10% to 14% wider).
