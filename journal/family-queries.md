# The family query, and the other changes of answer version 4

The code is in `experiments/family_queries/`, and its tests in `tests/experiments/family_queries/`. It changes answers, so it is not yet part of the product.
One test sends it through a running site's `Releaser` and ledger. No coordinator has sent it over the wire.

## Problem

The moment test cannot see its own bias, and per-test tables and regressions make a graph depend on earlier searches. The replacement is a fixed plan of *families*:
a response with a few candidate causes, summed over its complete cases. A site must answer hundreds of them in one pass, at a fixed price. Most variables are rare and binary,
so the noise decides what the method can confirm.

## The release

For each family a site releases one Newton step of a linear, logistic or Poisson model at the plan's coefficients: the scores, the information matrix, the squared residuals and the
record count. With the identity link and no coefficients, that is the Gram matrix.

| File | Job |
|---|---|
| `records.py`, `answer.py`, `kind.py` | The query, the answer, their checks, and the `QueryKind` |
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

An independent review by another model found four more gaps. Each now has a test.

| Gap | Before | After |
|---|---|---|
| A spline that is constant on the real values repeats a pair under another variable's name | 6.3 | 19.4 |
| So does a curve on a variable with three values | 11.2 | 35 |
| A missing indicator and a required variable read the same cell | 8.5 | 20.6 |
| A missing indicator was not 0 outside its subgroup, so a sum over 3 records passed as structurally empty | Released | 0 |

These fixes make `Spline` and `Missing` terms, and the polynomials of tied variables, noisier, because they now share the response's own cell. The tables above have `Missing` terms but no spline.
They precede the fix for curves, which left the noise of seed 1 unchanged. The review also tried 1,000 neighbouring cohorts, of which the worst used 89% of the stated sensitivity.

**Clipping is outside the floor's argument,** although a weight is itself a function of the record. The review's probe reached 15.2, for estimates that are unbiased only over a few types of record. It has no test.

**Open:** copies of a variable count as different cells. Five copies give a deviation of 8.7, where 17.8 is required (`test_copies_of_a_variable_keep_the_floor`). The moments have the same limit,
and a selector with its subgroup should too. A fix would group variables by the released moments.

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

**The method's plans are far larger than this one.** For 120 variables it asked 540 families of 33 terms over both rounds, in queries of 2 MB. Scaled to 300 variables, that is about
140 s at the largest site, and 5 MB a query. See the last step below.

## The other changes

**Hubs** (`shapes.py`). `Curve` features are standardized by each site, so common coefficients misfit where populations differ. `list_hub_features` gives hinges at pooled quantiles, in recorded units.
The table has the percentage of a J-shaped effect that 8 features with common coefficients leave unexplained, over 12 sites (`measurements/feature_designs.py`).

| Sites | Site curves | Common splines |
|---|---|---|
| Equal | 0.34 | 0.03 |
| Means differ by 0.3 deviations | 4.90 | 0.04 |
| Calibration differs by 6% | 0.18 | 2.47 |

So age should have splines, and laboratory values curves. Marginals cannot tell the last two cases apart, so the dictionary must declare a common scale. With 3 features, curves are
better except where populations differ. Neither basis fits a threshold: 10% to 17% remains.

**Noise that falls with rho** (`moment_features.py`). The moments' `max_jump` ignored rho, so the floor held up the noise of every sum. It now follows the price. The table has the noise on a standardized sum
of two common, median and rare variables, with 120 variables. A rare pair cannot gain, because the floor is a count of records, and at the higher prices it loses.

| `search_rho` | Version 3 | Version 4 |
|---|---|---|
| 0.125 | 766, 769, 952 | 766, 770, 952 |
| 0.5 | 498, 500, 619 | 374, 396, 909 |
| 1.75 | 528, 530, 655 | 180, 265, 820 |

A constant of 0.3 instead of 0.22 gave 407, 428, 725 at rho 0.5. On 120 binary variables it gained only 16% from four times the rho, against 50%, so 0.22 stays.

**`applies_if`** (`subgroups.py`). `SubgroupTable` removes a value from each record that is outside the subgroup or lacks the selector. Exports with zeros and with blanks then give the same bytes.
It has not been run through the effect estimator's tests.

**Dates** (`dates.py`). A date gives two variables: its days, and its month as a category. Today's search then separates two variables with a shared season of 12 or 20 years.
The first attempt put harmonics among the date's own moment features. It lost a true edge in one case and left all three pairs unresolved in the other. Cosine and sine as variables of their own separated the pair in 9 of 9 searches,
but add two nodes that nobody can interpret. A family can also adjust for harmonics, with `list_season_features`.

**Events and counts** (`person_time.py`). The log link takes an exposure. Follow-up ends at an event, so the exposure is part of the outcome, and no weight depends on it.
Newton steps reach statsmodels' Poisson fit within 0.1 standard errors. With half the follow-up among the treated, a drug without effect has a z under -15 in a logistic family and within 3 in a Poisson one.
The baseline hazard is constant; a piecewise one is not built.
These checks are without noise. With it, the work on fitted effects found rate ratios 4 to 12 times too wide, because the floor allows for fitted values up to 4. A cap of 0.5, applied as a weight,
gave 1.15 to 1.66 times (`fitted-effects.md`). That change, and a filter on rows for effects in subgroups, must precede the freezing of the query.

## Wrong guesses

- *One factor for each variable can enforce the floor.* A hub was then limited by its rarest partner, and by the tails of its polynomials. Noise on common pairs was 1.66. Listing each sum's cells, and ignoring smooth tails, gave 0.71.
- *Covering chosen coefficients would double the noise.* It costs at most 28% on the medium study.
- *The squared residuals are harmless.* With linear coefficients of 11, their sum gave a cell with a deviation of 0.08 before clipping. The random plans found that.
- *Tested scores need the first claim on a full cell.* Reserving 40% to 80% for them raised the noise on rare pairs from 1.84 to between 1.98 and 2.30. Spending the rho that the floor frees gained nothing either.
- *Powers of the linear predictor are a cheap test of the link.* They evaded the floor (1.7), and the method confirmed 83.9% of the edges with them and 84.5% without. They were removed.
- *One least count can gate all pairs of optional variables.* A single empty pair then erased a fifth of the method's tests.

## Steps to land it

All of them belong to one change of `ANSWER_CODE_VERSION`, together with `epochs.md`.

1. Move `records.py` to `protocol/family_queries.py`, and add `FamilyQuery` to `protocol.queries.Query`. Move the other files of the first table to `queries/family/`, and register `FamilyKind`. Pin the new names in `tests/formats`.
2. Merge `lanes.py` into `numerics/simd.py`, and move `queries/regression/products.py` to `numerics/`. Make public the four helpers that `features.py` imports from `queries/features.py`.
   Let `pair_gate.py` and `complete_cases.py` share their test of nested sets.
3. Take rho and the floor share from the price table instead of `kind.py`, allow one query in each round, and delete `Releaser._check_total_precision`, which refuses a second round.
   The `count_unit` that `release.py` passes already suits `FlooredMechanism`. The gate's counts are not released, but would be floored by it unless they pass a `count_unit` of 0.
4. Delete `pooled.py`: `PooledSites.get_answers` then serves the query. Add a family to the site's warm-up, so that the kernels are compiled on approval.
5. Wrap the table in `SubgroupTable` in `executor.compute_answers`, for the marginals and moments. The family pass wraps the raw table itself, because it distinguishes outside from missing.
   **Add the cohort's subgroups to its id.** Answers now depend on them, so a changed declaration would otherwise contradict the ledger's commitments. Declaring one then costs a refresh, which the manual must say.
   Delete the detection of zeros and checkboxes in `independence/` and `effects/`.
6. Pass `compute_max_jump` to `build_feature_maps`, and put the value in the moment answer, since three readers rebuild the maps. `limit_jump` is then not needed.
7. Add the types `date`, `event` and `count`, the columns `time` and `horizon`, and a flag for a common scale to the dictionary. Call `convert_dates` and `truncate_follow_up` when a cohort is frozen.
   Treat the edge between a date and its month as declared, but not as a derivation: a test given the days would then call the month independent of everything. Keep a `time` column out of the graph.
8. Make the method's plans fit. A query repeats each feature in every family, so list the distinct features once: a ledger entry holds 4 MB, and 5 MB takes 40 s at 1 Mbit/s.
   Then either ask fewer and smaller families, or let a large site answer from a keyed random sample. A sample of 5 million rows would take about 14 s. Select it when the cohort is frozen, by the keyed hash of the patient's identifier:
   a cohort id ignores the order of the rows, and a hash of the values would keep or drop equal records together. Forty such samples leave a sampling error of 0.00007 on a complete pair, against a `min_effect` of 0.002.
   The privacy noise on a site's means grows tenfold at 50 million rows, and the cost in edges is not measured.
