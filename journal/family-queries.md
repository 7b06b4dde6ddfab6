# The family query, and the other changes of answer version 4

The code is in `queries/family/`, `queries/profile/` and the files that each section names, and the tests are in `tests/queries/`. The measurement scripts are in
`experiments/family_queries/measurements/`. The sections up to [Speed](#speed) were measured on the prototype, whose marginals had no floor.

## Problem

The moment test cannot see its own bias, and per-test tables and regressions make a graph depend on earlier searches. The replacement is a fixed plan of *families*:
a response with a few candidate causes, summed over its complete cases. A site must answer hundreds of them in one pass, at a fixed price. Most variables are rare and binary,
so the noise decides what the method can confirm.

## The release

For each family a site releases one Newton step of a linear, logistic or Poisson model at the plan's coefficients: the scores, the information matrix, the squared residuals and the
record count. With the identity link and no coefficients, that is the Gram matrix.

| File | Job |
|---|---|
| `protocol/family_queries.py`, `answer.py`, `kind.py` | The query, the answer, their checks, and the `QueryKind` |
| `features.py`, `models.py` | Integer lookup tables and models, from the released marginals alone |
| `allocation.py`, `noise_floor.py`, `coefficient_floor.py` | The noise of each sum, fixed before a record is read |
| `kernel.py`, `sums.py` | The pass. `kernel.py` has the sensitivity argument |
| `complete_cases.py`, `release.py` | The count gate, the rounding errors and the noise |

**Clipping.** All families share one bound on a record's squared norm. They are visited in the plan's order, and a record's weight in each is fixed before the outcome is read, so that
the worst outcome fits in what remains. The site splits the plan into *chains* in which no outcome has been read earlier, so this holds for any order, and for several families of one response.
A chain of one family is a bound for that family alone.

**The count gate** covers each family's complete cases, and those that also have each set of its optional or subgroup variables. It takes 8% of rho.

## Comparing designs

`python -m experiments.family_queries.measurements.compare_designs designs prices bias` builds a plan from the true graph of the development generator: the parents, age and sex with curves,
two products, and three false candidates, 16 terms on average. The constants were tuned on seed 1. The tables use seed 51, with one draw of the noise. A first run on that seed prompted
further work on the floor, so it is not quite unseen. No other generator was used.

*Noise* is the median deviation that the privacy noise adds to a pooled main effect, in sampling standard errors, for pairs with no, one and two rare variables (under 5%). It is propagated to first order.
*Error* is the measured distance from the fit without noise or clipping, as a median and a 90th percentile. That percentile differs by about a quarter between draws.
The study has 120 variables, and 3 million rows at 12 sites. The price is rho 0.044 with a floor share of 0.315, which is 35% of a one-off run.

| Design; each differs from the first in one thing | Noise | Error | Mean weight |
|---|---|---|---|
| **Chosen:** a joint bound, logistic, 85% of the exact coefficients | 0.71, 1.03, 1.46 | 0.80, 3.9 | 0.99 |
| A bound for each family | 1.85, 3.76, 4.99 | 3.47, 25 | 0.97 |
| Rare features scaled only to a jump of 2 | 0.75, 1.17, 1.76 | 0.94, 4.2 | 0.99 |
| The information as precise as the scores | 0.90, 1.21, 1.56 | 0.87, 3.8 | 0.99 |
| The exact coefficients | 0.68, 1.02, 1.39 | 0.79, 4.8 | 0.99 |
| Half of them | 1.06, 1.19, 1.65 | 0.97, 4.1 | 0.98 |
| Linear | 0.61, 0.78, 1.44 | 0.66, 2.5 | 0.98 |
| Linear, and no coefficients | 1.85, 1.37, 1.99 | 1.22, 4.9 | 0.97 |
| That with equal precision: a plain Gram matrix | 4.70, 3.20, 4.51 | 2.88, 17 | 0.97 |
| No floor on fitted values | 0.56, 0.85, 1.34 | 0.58, 2.2 | 0.94 |
| No floor at all, with a headroom of 5 | 0.67, 0.67, 0.52 | 0.55, 1.7 | 0.95 |

- **The joint bound** gains a factor of 2.6 to 3.6. A record has few of the rare outcomes, but a bound for each family must allow for all of them.
- **The plain Gram matrix, which was the plan, has 3 to 7 times the noise.** It spends the norm on the k²/2 products of regressors. With residuals, these multiply only the change of the coefficients,
  so they can have 3% of a score's precision.
- **Sharing duplicate sums** was counted, and not built. 71% of the plain Gram matrices' sums are distinct, which suggests a gain of about 16%. It needs one weight for all families, and no residuals.

The tuning constants were swept before the floor covered fitted values. A headroom of 2 to 5, an information ratio of 0.01 to 0.1 and a spending share of 0.3 to 1 each moved the noise by under about 15%.
Releasing the bound gradually along a chain gained 3% for rare pairs then, and nothing later, so it was removed.

### Bias

These are z scores without noise of 223 false candidates of binary responses: their root mean square, the largest, and how many exceed 5 plus a partial correlation of 0.002.

| Model | 3 million rows | 24 million |
|---|---|---|
| Linear | 3.85, 23.5, 8 | 8.0, 36.7, 14 |
| Logistic | 1.45, 6.6, 0 | 3.98, 20.2, 9 |
| Logistic, clipped | 1.45, 6.6, 0 | 3.96, 19.6, 9 |

So **binary responses need the logistic link,** although it costs up to a third more noise. The earlier prototype had suggested that linear families do nearly as well.
Clipping adds no measurable bias. What remains appears to be the plan's misfit: at 6 million rows, 7 of the 8 largest scores were beside a J shape or a threshold that had only three curves.

With 30 independent variables of prevalence 3% and 200,000 rows, scaling records to twice the mean norm removes 4% of the weight and gives the pairs a mean z of -1.47.
The predictable rule, made to remove 16%, gives -0.001.

### Prices, and the split among rounds

| Rho, floor share | 40 variables, 8 sites, 200,000 rows | 120, 12, 3 million | 300, 40, 10 million |
|---|---|---|---|
| 0.019, 0.135 (15% of a run) | 2.59, 3.57 | 1.03, 1.52, 2.18 | 0.99, 1.59, 3.21 |
| **0.044, 0.315** (35%) | 1.76, 2.34 | 0.71, 1.03, 1.46 | 0.70, 1.08, 2.16 |
| 0.062, 0.45 (50%) | 1.49, 1.94 | 0.60, 0.89, 1.23 | 0.60, 0.92, 1.83 |
| 0.022, 0.315 | 1.85, 2.50 | 0.78, 1.07, 1.46 | 0.91, 1.14, 2.18 |
| 0.044, 0.63 | 1.35, 1.73 | 0.57, 0.79, 1.07 | 0.68, 0.84, 1.60 |
| **0.011, 0.055** (35% of a quarterly epoch) | 3.93, 5.59 | 1.55, 2.36, 3.41 | 1.34, 2.43, 4.89 |
| 0.011, 0.315 | 2.08, 2.73 | 1.04, 1.15, 1.50 | 1.27, 1.39, 2.24 |

**The floor limits the families more than rho does.** Halving rho costs rare variables at most 7%, and doubling the floor share gains them a quarter. So the price table should give the
families a larger part of the floor than of rho. The effect of that on whole graphs was not measured.

## The noise floor

The kind takes its share of the floor as an input, and never refuses. It lowers the precision of the sums through which some cell would exceed that share. The result depends only on the plan and
the released marginals.

The first version ignored the coefficients, but the coordinator chooses them. A steep logit is the indicator of one cell. `measurements/aimed_plans.py` computes the Cramér-Rao bound of such plans
from the real sums, before clipping. The floor requires a deviation of 17.9, and rho alone guarantees 2.8.

| 60 families aimed at | Without the floor on fitted values | With it |
|---|---|---|
| A pair, by repetition | 17.9 | 17.9 |
| A pair, through linear coefficients | 0.3 | 17.9 |
| A pair, through a mild or a steep logit | 7.5, 5.3 | 27, 73 |
| Five variables, through a mild or a steep logit | 4.2, 5.3 | 66, 439 |
| Five variables, through the information | 0.4 | 342 |
| The best of 400 random plans | | 17.9 |

It costs honest plans 9% to 28% more noise on effects, and three times the noise on rare entries of the information. The method lost 2 to 3 points of clear edges to an earlier version of it.
Two of its terms are estimates, so **this part of the floor is tested, not proved.** The guarantee of rho does not depend on it.

An independent review by another model found four more gaps. Each now has a test. [A later review](privacy-review-of-answer-version-4.md) found four others.

| Gap | Before | After |
|---|---|---|
| A spline that is constant on the real values repeats a pair under another variable's name | 6.3 | 19.4 |
| So does a curve on a variable with three values | 11.2 | 35 |
| A missing indicator and a required variable read the same cell | 8.5 | 20.6 |
| A missing indicator was not 0 outside its subgroup, so a sum over 3 records passed as structurally empty | Released | 0 |

These fixes make `Spline` and `Missing` terms, and the polynomials of tied variables, noisier, because they now share the response's own cell. The tables above have `Missing` terms but no spline.
They precede the fix for curves, which left the noise of seed 1 unchanged. The review also tried 1,000 neighbouring cohorts, of which the worst used 89% of the stated sensitivity.

**Clipping is outside the floor's argument,** although a weight is itself a function of the record. The review's probe reached 15.2, for estimates that are unbiased only over a few types of record. It has no test.

**The log link** weights both sides of a record's residual by 1 / sqrt(1 + (2 m / largest response)²), where m is its fitted count over the longest exposure. The [fitted effects](fitted-effects.md) had used min(1, limit / m).
Its kink has no bounded derivatives, which the floor needs. The weight also multiplies the response, so every set of regressors is measured a second time, in a cell with the response. 40 random aimed plans with this link keep the floor, with and without the response.
The price is an estimator that differs from the unweighted one: by 0.23 standard errors for an event with a risk of about 18% over the horizon.

**A filter** makes the excluded levels missing, in the records and in the marginal that centers the features. The floor's argument for a required variable then applies. If the filter's variable is also a regressor, a record that
enters the filter moves the sums of two cells, so the limit is halved. A prevalence in the query, for levels whose marginal is gated, was not built. Outcomes of 0.1% stay out of reach at small sites.

### Copies of a variable

Five copies gave a cell a deviation of 8.7 in a family, where 17.8 was required, and the moments had the same gap. `moment/copies.py` closes it for both, and for the profiles.

| Option | Verdict |
|---|---|
| Group the variables whose marginals are equal | Most variables of one prevalence are not copies |
| Release each variable's least count of discordant records with the marginals | By calculation, noise of 230 against a gate of 560: it misses the rarest variables, and costs rho |
| Find the copies in the noisy moments, and raise the noise of the whole answer | Two pairs of near copies would double every sum's noise |
| **Find them there, scale their rows down, and add the noise that the scaling removed** | It reads no record. Only the copies lose precision, and every entry keeps one deviation |

A reader that needs a feature's units multiplies by the answer's `feature_scales`. A mask cannot be scaled, so for variables that are missing together, and for a subgroup's selector, the whole answer's noise rises if the masks exceed the jump that it hides.
That happened in none of 12 answers of the development generator, with 40 to 300 variables, and one of them scaled one pair. A family divides each cell's limit by k / ln 2 for k copies in its query, which also covers their products.
The marginals precede the moments, so they still give a level's own count k times.

## Speed

`measurements/throughput.py` reads a frozen cohort of 300 variables repeatedly from the page cache, on 4 cores of a shared Xeon. The plan has 294 families.

| Terms in a family | Rows | Seconds | Rows a second | CPU ns a row | 50 million rows on 8 cores, extrapolated |
|---|---|---|---|---|---|
| 17 | 50.3 million | 33.0, 32.0, 32.9 | 1.54 million | 2,540 | 16 s |
| 17, compiled for AVX2 | 10.5 million | 11.2, 10.9 | 0.95 million | 4,000 | 26 s |
| 33 | 10.5 million | 14.4, 13.9 | 0.74 million | 5,100 | 33 s |

AVX2 and AVX-512 give the same bytes. The answer has 261 kB, and the work before the pass takes 0.4 s.

| Stage, ns a row | Limit | Measured |
|---|---|---|
| Reading, coding and bitmaps | 15, for 194 bytes at 14 GB/s | 340 |
| 57,000 int16 multiply-adds, at the core's 149 GMAC/s | 380 | |
| Predictors and norms: 30,000 float32 operations at 63 G/s | 475 | |
| Weighting: 20,000 int16 operations, and 4 divisions or roots for each family (estimated) | 540 | |
| The kernel in all | 1,400 | 1,890 |

Unpacking the complete cases in registers, fused multiply-adds and prefetching together took the kernel from 2,570 to 2,250 ns. Avoiding reference counts on the sums took it to 1,890, on a quieter machine.
Blocks of 4 by 4 products reach 146 GMAC/s against the shared engine's 115, but need more padding and spill on AVX2, so they were not adopted.

A query lists each distinct feature once. The first round of a plan for 300 variables had 274 families, and 176 kB of JSON in place of 677 kB. A ledger entry holds 4 MB.
[A later kernel](site-passes.md#the-family-pass) skips incomplete records, and a very large site answers from a sample.

## The other changes

### Profiles

A profile is the sum of every variable's first feature over 128 bins of a date, or of another flat variable. Its sensitivity and floor arguments are in `profile/release.py`. With 300 variables and two profiles, the pass takes 0.6 microseconds a row.

A gate for each bin would need, by calculation, about 100,000 records at a site, and seasons matter most at small ones. So a site releases 80 cosine coefficients, each of which covers all records that have both variables, and gates that pair.
Omitting the high frequencies also lowers the floor's noise by a quarter, because a move to the next bin is mostly high frequencies. With 80, a season of 45 years gave a false edge, so a date of over 29 years gets 120.

### Noise that falls with rho

The moments' `max_jump` ignored rho, so the floor held up the noise of every sum. It now follows the price, which the marginal answer carries for its readers. The table has the noise on a standardized sum of two common,
median and rare variables, with 120 variables and seed 201 (`measure_moment_noise`). Version 3 is from seed 1, and had a whole floor for the moments, where they now have 0.315.

| `search_rho` | Version 3 | A limit on each feature's jump | **A limit on a variable's whole jump, and a larger one** |
|---|---|---|---|
| 0.125 | 766, 769, 952 | 718, 756, 1,656 | 788, 794, 1,171 |
| 0.5 | 498, 500, 619 | 404, 664, 2,091 | 372, 423, 1,144 |
| 1.75 | 528, 530, 655 | 308, 915, 2,910 | 200, 398, 1,160 |

With a limit on each feature, one variable with many features set the floor for all sums, at up to 2.9 times the intended noise. A rare pair cannot gain from rho, because the floor is a count of records.

The factor in `max_jump` rose from 0.77 to 1.2, which moves noise from rare pairs to common ones. On the tuning seeds of the development generator, clear edges that are `adjacent` rose from 66.2% to 68.2% with 40 variables (3 seeds), and from 80.8% to 82.9% with 120 (2 seeds).
Clear edges that are `separated` rose too, from 3.0 to 3.7 and from 3.0 to 4.5 in a study. Neither had a false `adjacent` edge.

The joint limit scaled a variable with 100 levels until a test given it had no verdict. Such a variable now keeps a squared jump of a twelfth of its levels, as in version 3.

### Tied values

A continuous variable with a tied value has cells like a discrete one, so its features are scaled to `max_jump` too. The first bound was the largest distance from the tied value. It left the feature of a score with a ceiling a deviation of 0.11.
The bound is now the largest change within two adjacent intervals between quantiles, and the polynomials are constant beyond the outer quantiles. That leaves 0.21. Two intervals are needed because noise can put a quantile between two values,
and the whole range is needed if all quantiles are equal. **Open:** with 10,000 records the noisy quantiles can miss a tie. An isolated value then got 1.2 times the moments' share at m = 10, and 95 times at m = 50.

### The count of one level

The prototype's floor covered the cell of two variables, but not that of one. A change of level moves two bins of a histogram, and in the moments it moves the variable's squares and its products with the intercept and every mask.
With a small `max_jump`, the summaries gave a level 0.67 of an export's floor, where their share is 0.475. Both count units now include these sums. That raised the gate for a level from about 270 to 400 records in a small study.

The floor's noise on a continuous variable's logarithmic bins, which are not released, suppressed half of 40 sites of 500 records. Only the counts of zeros and missing values now get it.

### Subgroups

`subgroups.py` removes a value from each record that is outside the subgroup or lacks the selector, before any query reads it. Exports with zeros and with blanks then give the same bytes. Answers depend on the declaration,
so a cohort's id covers it (`Dictionary.select_definitions`), and a new one costs a refresh.

### Events and counts

The log link takes an exposure. Follow-up ends at an event, so the exposure is part of the outcome, and no weight depends on it. With half the follow-up among the treated, a drug without effect has a z under -15 in a logistic family and within 3 in a Poisson one.
The baseline hazard is constant; a piecewise one is not built.

The moments propose the order and the candidates, so they must not show censoring either. An outcome's one feature there is its residual `outcome - rate * time` (`follow_up.py`), with the rate from the marginal answer. For a drug that halves the follow-up,
the correlations with an unaffected event and count go from under -0.05 and -0.2 to within 0.005, and that with an event whose hazard it doubles from within 0.005 to over 0.05.

| Where the time lives | Verdict |
|---|---|
| A variable of the dictionary | Every reader of a graph would have to exclude it |
| Packed with its outcome into one column | A binary variable would be float32 in storage, and two outcomes could not share a time |
| **A column of the table without a variable index** | Only ingest, the steward's commands and the queries see it |

The weight and the floor allow for the longest exposure. With a horizon of 8 years, a site whose follow-up ends after one had an interval of 0.72 to 0.98 for a hazard ratio of 0.75, from 25,000 events.
A family now ends follow-up at the site's own highest released time. That site's interval became 0.71 to 0.77, and that of five sites went from 0.66 to 0.86 to 0.74 to 0.78. The second run also had a tighter floor for main effects, which was not isolated.

### Dates

A date is one continuous variable that always has a profile. A second variable for its month separated two seasonal variables in the earlier search, but adds a node and an edge that nobody asked for. Harmonics among the date's own moment features
lost a true edge there. A fit adjusts for harmonics, with `list_season_features`.

### A common scale, rejected

`Curve` features are standardized by each site, so common coefficients misfit where populations differ. Hinges at pooled quantiles, in recorded units, do not. The table has the percentage of a J-shaped effect that 8 features with common coefficients leave unexplained,
over 12 sites (`feature_designs.py`).

| Sites | Site curves | Common splines |
|---|---|---|
| Equal | 0.34 | 0.03 |
| Means differ by 0.3 deviations | 4.90 | 0.04 |
| Calibration differs by 6% | 0.18 | 2.47 |

Marginals cannot tell the last two cases apart, so the dictionary had a column `common_scale`. But whole searches gained nothing (`hub_splines.py`). In 18 studies where age confounds eight variables, curves gave 174 of 180 true edges `adjacent` and no other pair.
Splines gave 173, and 4 false pairs `unresolved`. The test's own steps at each site presumably remove that misfit. The column was removed.

## Wrong guesses

- *One factor for each variable can enforce the floor.* A hub was then limited by its rarest partner, and by the tails of its polynomials. Noise on common pairs was 1.66. Listing each sum's cells, and ignoring smooth tails, gave 0.71.
- *Covering chosen coefficients would double the noise.* It costs at most 28% on the medium study.
- *The squared residuals are harmless.* With linear coefficients of 11, their sum gave a cell with a deviation of 0.08 before clipping. The random plans found that.
- *Tested scores need the first claim on a full cell.* Reserving 40% to 80% for them raised the noise on rare pairs from 1.84 to between 1.98 and 2.30. Spending the rho that the floor frees gained nothing either.
- *Powers of the linear predictor are a cheap test of the link.* They evaded the floor (1.7), and the method confirmed 83.9% of the edges with them and 84.5% without. They were removed.
- *One least count can gate all pairs of optional variables.* A single empty pair then erased a fifth of the method's tests.
- *Passing `max_jump` to each feature is enough.* The floor depends on the jump of all of a variable's features together.
- *A continuous variable that looks flat has many values.* One with two equally frequent values looks flat too. A variable with a tie gets no profile.
