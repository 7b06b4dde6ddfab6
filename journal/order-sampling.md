# Sampling causal orders under a pairwise score

## Problem

The order search of 0.6.0 reverses 6% to 10% of the true edges that it proposes, and other seeds of that search alone changed 24% of the marks.

The first guess was a search that stops too early. It was wrong. A local search that starts at the true order leaves it, and finds a cheaper one:

| Study | Cost of the true order | Cost after a search from it | Reversed edges |
|---|---|---|---|
| Clinical 1 | -23.163 | -23.190 | 19 |
| Clinical 2 | -24.116 | -24.229 | 24 |
| Development 1 | -20.914 | -20.939 | 25 |
| `registry` 1 | -77.443 | -77.969 | 10 |

One edge costs about 0.002, and in all four the true order has fewer edges. The Gaussian likelihood adds squared correlations, whatever their errors. So the
biased or noisy entries beside one nearly determined variable can outweigh dozens of edges. **The score is at fault, not the search.**

The tuning studies have privacy noise. "Clinical" is the generator of `docs/accuracy.md` that is not in this repository, and "development" is
`benchmarks/clinical`, both with 120 variables, 12 sites and 3 million rows. `registry` has 100 variables, 10 sites and 4 million rows.

## Scores

Each score was sampled with six Gibbs chains. A cell has the share of the clear edges that over 98% of the samples direct rightly, and the number of
true edges that over 98% reverse. On `registry` every edge counts as clear. Means of 4, 3 and 2 studies.

| Score | Clinical | Development | `registry` |
|---|---|---|---|
| Likelihood, edges above 0.02 | 61%, 6.5 | 65%, 8.3 | 75%, 25 |
| Likelihood, edges above 0.01, with a bias term | 65%, 6.2 | 70%, 11.3 | 35%, 48 |
| Pairwise, edges above 0.02 | 73%, 7.8 | 73%, 9.7 | 79%, 12 |
| Pairwise, edges above 0.01 | 76%, 4.0 | 79%, 6.3 | 75%, 7.5 |
| The same with a bias term of 0.1 | 75%, 4.0 | 80%, 6.0 | 79%, 11.5 |
| Pairwise, edges above 0.008, bias term 0.15 | 78%, 4.2 | 82%, 7.0 | 75%, 10.5 |
| The same with errors scaled by the variance inflation factor | 80%, 4.5 | 81%, 6.0 | 77%, 8.5 |
| The row before last, ignoring costs under 0.15 | 74%, 4.5 | 78%, 7.3 | 77%, 10.5 |
| Pairwise, with errors that grow with the fitted slopes | 76%, 9.0 | 82%, 8.3 | 73%, 22 |
| The same with each parent's own errors | 60%, 20 | 71%, 15 | 47%, 50 |
| **Chosen:** 0.004, 3.5 errors, bias 0.15, variance inflation (6, 6 and 3 studies; four chains) | 84%, 5.8 | 83%, 6.2 | 83%, 12.3 |

- The pairwise score makes most of the gain, and lets the threshold fall to the size of the edges between rare conditions.
- The bias term and the variance inflation change the accuracy little. Each saves about 40% of the time on `registry`, by selecting fewer parents.
- **Errors that depend on the order fail.** An order can then lower its cost by inflating its errors.
- **A soft count of the edges alone fails,** without the cost of the other pairs: it reversed 60 to 100 edges of the clinical studies. The likely reason is that a late hub has
  smaller partial correlations, and that the weak dependences between its effects then cost nothing.
- More polynomial features did not help the likelihood (up to 45 reversed edges). With the pairwise score they halved the confident errors on clinical, changed little on
  development, and raised them from 12 to 20 on `registry`. The features stay as they were.
- A prior that makes edges at hubs cheaper gave 4% to 6% fewer marks at a strict threshold, and about the same errors.

## Why sample

The best order says nothing about which of its directions are certain. The samples do, and their uniform prior over orders corrects for multiplicity: among the 3,000 pairs of 80 effects
of age, one edge cancels its path through age by chance, and the sparsest order makes age a collider. But few orders put two given effects before age, so the samples
reject that. `test_one_cancellation_among_many_effects_does_not_make_a_hub_a_collider` shows it.

Effects on the published marks, with an earlier version of the rule in [marks-from-sampled-orders.md](marks-from-sampled-orders.md). A cell has marks, wrong marks, and
the churn of a refresh and of another noise draw.

| Sampler | Clinical | Development |
|---|---|---|
| 16 chains, log odds 5 for an edge | 322, 0, 15%, 24% | 338, 1.2, 17%, 23% |
| 64 chains | 318, 0, 15%, 26% | 337, 1.2, 16%, 22% |
| Each chain on resampled sites and noise, with 90% agreement instead of 99% | 309, 0.2, 18%, 26% | 331, 0.9, 16%, 21% |
| **Log odds 2.5**, with 95% agreement | 318, 0, 16%, 23% | 342, 1.3, 17%, 24% |
| **A quarter of the barrier** that ends a move | 321, 0, 15%, 24% | 341, 1.3, 17%, 22% |

More chains do not lower the churn, so it does not come from the sampler's seeds. The lower log odds were chosen because 480 samples can measure the resulting shares.

## Cost

A chain takes 0.2 s on one core with 120 variables, 1.0 s on the development generator with 300, and 7.5 s on `registry` with 300, where it selects 6,600 parents. The 16 chains run in parallel.

## Next

- On `registry`, chains end 10 to 20 edges apart, against 2 on the clinical studies. Moves of whole blocks, or a limit on the parents, should help both mixing and time.
- [Whole studies](whole-studies.md#the-order) has the later changes: 8 chains for both the plan and the marks, a refined consensus, and a bias share that is fitted to the study.
