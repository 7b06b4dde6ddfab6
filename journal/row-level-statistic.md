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

## A rare-outcome odds ratio that was 8.5% low

Noise-free, for outcomes of 1% to 2% on 3 sites of 50,000 rows. Each row is the logarithm of our odds ratio over that of
statsmodels, on 20 or 30 seeds. The standard error of either is 0.10.

| Estimator | Mean | Standard deviation |
|---|---|---|
| Records past the norm bound left out | -0.037 | 0.046 |
| Those records kept, with the weight bound / squared norm | -0.027 | 0.045 |
| The sum of p (1 - p) q (1 - q) released directly, not derived from the bins | -0.061 | 0.063 |
| Site weights from the variance under independence; three steps for a skewed first step | -0.042 | 0.041 |
| **The first step keeps only 40% of its nonlinear terms** | -0.001 | 0.019 |
| A fully converged NumPy fit with the same weights | -0.002 | 0.019 |

I was sure that the left-out records were the cause, and then that the site weights were. Both are real, but the main cause was
the fit. For a rare outcome, least squares fit exp(predictor), so the first step gives the riskiest records log odds that are far
too high, and Newton's method lowers those by 1 a step. The covariance hides this, since the last pass corrects it; the
denominator was up to 23% high. Only comparing each intermediate sum with the NumPy fit showed it.

Keeping 0% of the nonlinear terms gave a z of 10.5 under a U-shaped null, 20% and 40% gave 0.5. The remaining 0.019 is the
weights' loss of information. Two continuous variables still leave such records out: they lose 2%, and no column needs scaling.

## Intervals that covered 91.5%

The variances were right. The estimates were biased, which shows with many sites: on 20 sites of 30,000 rows, the intervals covered the
noise-free estimate in 82% (two continuous variables), 58% (binary exposure) and 57% (odds ratio) of runs.

| Cause | Bias at 30,000 rows | Fix |
|---|---|---|
| The last correction subtracts the square of its own noise from each variance | +1.5% of a slope | Add back the noise's variance times the solver's trace |
| The marginal answer dropped the tails' insignificant bins, so the 0.99 quantile was at 2.22, not 2.33, standard deviations | +2.3% | Follow a tail to its first empty bin |
| A site's weight depended on its own slope | not measured alone | Use the common slope |
| What the ridge and the splines leave | up to 0.02 in log odds | Add the pooled misfits to the variance |
| The cubic term of clipping | +0.1% at any size | Divide it out |

Subtracting the misfit, as I first did, was worse: its spline part is a bound and moved a threshold case by 0.07, and its ridge
part added half again to the noise. A closed form for the noise that the Newton step leaves came out negative on a noisy Gram matrix.

## Nulls at many small sites

The benchmark had 10 sites. With 40, the standard error falls and the ridge's bias does not. Percent of 60 to 100 nulls with an
interaction that were rejected at 0.01:

| Estimate of the ridge's bias | 10 x 10,000 rows | 40 x 10,000 | 40 x 20,000 | 20 x 40,000 |
|---|---|---|---|---|
| One eigenvalue, 0.2 | 7 | 32 | 28 | 12 |
| One eigenvalue, 0.06, and a quarter of the estimate's variance added | 0 | 3 | 3 | 2 |
| 0.05 for products, 0.2 for the rest | 0 | 4 | 2 | 2 |
| **The same with half of the variance added** | 0 | 1 | 1 | 0 |

With each column's own eigenvalue the estimate is about the true bias (0.039 for 0.038), and a third less noisy than with one small
eigenvalue. It still costs power on 10 sites of 10,000 rows, where it fell from 70% to 20% at a slope of 0.1. Capping the splines' term
lowered the mean misfit there from 0.075 to 0.059, but two cells rose to 2%.
F1 on `missing_panels`, `combined` and `u_shaped` (seeds 1 to 3) was 0.997, 0.986 and 0.999 before these changes and the faster
kernels, and 0.997, 0.988 and 0.999 with the second row.

A threshold in the risk of two rare outcomes left a correlation of 0.012 where 0.002 was allowed for. The splines' misfit used the
overall p (1 - p); with the value under each hat, from the information matrix, it is 0.018.

## Left as it is

Putting misfit into the test's variance would widen the interval about 25 times at 10 million rows in the threshold case, so that
no such false edge could be removed. The verdict and the p-value subtract it instead.
