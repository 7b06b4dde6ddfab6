# A pair was `adjacent` although a moment test of its true separating set was independent

Found by the checker's test (`mixed`, seed 2) after answer version 5 changed the noise, and diagnosed by a model. A first fix lowered the rate, and CI then failed on the same edge.

**Symptom.** `category_2` and `lab_5` were `adjacent`, with an `effect_lower` of 0.02 to 0.05. `sex` and `lab_6` separate them.

**What varies between runs.** The checker seeds the sites' secrets, so the noise is a function of the cohorts and the plan. Timing decides which sites, refresh and addition are sources of each round, and of the search.
CI's effect of 0.0399425 repeats offline to the last digit if all 5 sites are sources of the first round, and `site_05` is absent from the second round and from the search.

**Cause.** Only 2 of the 5 sites hold `lab_5`, and the slopes differ by site. The pooled matrix takes the correlations of `lab_5` from those 2 sites and all others from 5, so it obeys no separation: given the true set, it has a partial correlation of about 0.2.

1. The sampled graphs therefore have the edge, and in 3 of 4 draws the order puts `lab_5` before its causes. The deciding test, given `lab_4`, is dependent with an effect of 0.06 to 0.08.
2. No predicted challenge has the true set, because the matrix predicts a stronger dependence for it.
3. `measured_sets.py` ran the test of the true set, which was independent. But it counted a set only if the effect plus 2 errors was under a share of the effect given the parents. That test has an error of 0.014 to 0.02, so an estimate of 0.02 or more missed the limit.

**Fix.** The limit is a share of the effect that the edge would have given that set: the effect given the parents, or the pooled partial correlation if that is larger.
The sampled graphs have the edge because of that correlation, so a test that excludes it refutes them. The pair is then `unresolved`.

**Options.** Each rule was applied to the tests of all `adjacent` edges of the same searches. All of them caught the 8 false edges of the checker's seed 2. The figures are the points of clear edges that become `unresolved`.

| A set counts if it shows no dependence, and | Checker, 391 studies | Dense, 150 | Development clinical | Held-out clinical |
|---|---|---|---|---|
| always | 0.39 | 0.59 | 4.88 | 1.62 |
| differs from the parents only in common neighbours | 0.05 | 0.03 | 0.54 | 0.00 |
| allows under half of the pooled correlation | 0.12 | 0.11 | 0.00 | 0.13 |
| **allows under 0.75 of it** | 0.19 | 0.24 | 0.31 | 0.13 |
| allows under all of it | 0.28 | 0.38 | 0.62 | 0.27 |

The true set's bound is under 0.65 of the pooled correlation in 99% of the draws, so half leaves too little margin. A pooled matrix that is consistent across site sets would correct the order too. It was not tried, because it changes every plan.

The first fix raised the share from 0.5 to 0.75. An independent test, by a model, measured its cost: in 200 small, dense studies of 5 differing sites with 4,000 records each, the true `adjacent` edges fell from 5,101 to 4,875, with 2 and 3 false ones.
In 586 other studies they fell from 20,999 to 20,984, with 1 and 0 false ones. It also changed the noise of `test_bound_covers_an_effect_that_a_wrong_order_cancels`, which has checked 4 draws since.

**Rates.** A draw has its own noise, random sources of both rounds, and 3 to 5 searches.

| Study | 0.11.0 | Share 0.75 | Fix |
|---|---|---|---|
| Seed 2, draws with a violation of P7 | 18 of 300 | 3 of 120 | 0 of 1,020 |
| Seed 6 | | | 0 of 320 |

Release 0.11.0 thus had the bug too. Its seeded noise did not show it.
With the test's own noise, the 250 likeliest of 1,701 choices of sources had the false edge 10 times, 9 of them above the checker's limit. With the fix, the likeliest 900 have none.

**Cost**, on seeds that the options did not use. Only the last row had false `adjacent` edges: 3 and 4. The further one came with another plan, and `check_site_differences.py` does not score it.

| Studies | Clear edges `adjacent`, before and after |
|---|---|
| 120 of the checker, 3 searches each | 88.11% and 88.08% |
| 90 dense, 12 variables, 5 differing sites | 74.28% and 74.23% |
| 10 development clinical, 40 variables | 65.98% and 65.80% |
| 10 held-out clinical, 40 variables | 80.77% and 80.77% |
| `check_site_differences.py`, seeds 501 to 512 | 93.42% and 93.22% |

**Still wrong.** One of 4,260 searches of seed 2, without the largest site, had the false edge `condition_3` - `lab_6` with an `effect_lower` under 0.02. The test of its true set had a nonlinear effect of 0.049, with a lack of fit of 0.038.
Two draws give opposite claims (P9) in about 1 of 1,000 searches of all variables, and in up to 1 of 100 that omit 4 variables.

**Test.** `tests/accuracy/test_mispredicted_sets.py`.
