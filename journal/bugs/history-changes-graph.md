# The same roster gave different graphs after different histories

Known from the project's own benchmarks, and reproduced on a cluster by an independent test of a consortium's life cycle, by a model. A later test of the cluster, by a model,
found two more ways in which a baseline outlived a withdrawal: through a restore, and through a site that missed one search.

**Symptom.** Two consortia with equal data, secrets and roster differed in 6 of 146 listed pairs, because one had searched before an addition. Over months the difference grew to a quarter.

**Cause.** A nightly search took its order, separating sets, row-level queries and thresholds from the previous graph (`nightly-stability.md`).

**Attempts to keep both the required promise and the stability.** Five designs ran on the sites, schedule and quotas of `benchmarks.continual_release`, with the method of 13145bf:
`registry`, 10 sites, 120 nights that double the records, one run each. Every third new roster was compared with a search that has no history and no quota.

| Design | Equal graphs | Pairs that differ | Marks changed by a release | First skipped test | Adjacent edges: precision, recall |
|---|---|---|---|---|---|
| *30 variables, 1.5 million rows, seed 6001* | | of about 220 | | | |
| Baseline from the previous graph (0.4.0) | 0 of 26 | 54 | 3.5% | Never | 0.992, 0.310 |
| Baseline from a search of each site's oldest cohort | 0 | 44 | 6.0% | Night 98 | 0.990, 0.301 |
| New search that keeps the paid queries | 3 | 4.1 | 33% | Night 98 | 0.987, 0.303 |
| **New search** | 10 | 1.8 | 35% | Night 34 | 0.985, 0.296 |
| New search without row-level tests (against such a reference) | 26 | 0 | 26% | Never | 0.983, 0.324 |
| *40 variables, 4 million rows, seed 6002* | | of about 320 | | | |
| Baseline from the previous graph | 0 of 17 | 80, and 2 reversals in all | 1.0% | Never | 1.000, 0.460 |
| **New search** | 4 | 2.0, and no reversal | 35% | Night 22 | 0.999, 0.444 |

The second design is a function of the roster, so a reference could repeat it. But each site's merge or refresh moves its baseline: with 40 sites that refresh quarterly, that is every other night,
at twice the time. It also decides the order without the added patients. The last design gives up the tests that remove false edges at interactions.
No design is both steady and independent of history, so the required promise wins.

**Fix.** Every search starts anew. Stored graphs keep their `baseline`, and log entries of formats 3 and 4 replay as before.

**Cost.** The instability of marks is much worse: a release changes a third of the marks. With seed 6002, four marks were reversed 11 times in 52 releases; that is the known reversal by another noise draw, which the baseline hid and did not
prevent (8.5% of arrowheads were wrong with it, and 6.8% without). Nightly searches use up the official quota in about a month, and the pairs of skipped tests are then `unresolved`. That also prevented merges: see `search-prevents-merge.md`.

**Open.** Once a quota is used up, which tests are skipped depends on earlier searches. The graph lists them. This cannot be removed while queries follow the data: each roster selects other
queries, a cohort stays in any number of rosters, and its budget is finite. So a search must at some point skip a query, wait for a refresh, or exceed the budget.

**Tests.** `test_graph_after_an_addition_does_not_depend_on_earlier_searches` and `test_addition_from_the_same_model_changes_at_most_a_third_of_marks_and_reverses_none`.
Expected failures: the first of these with a quota for one search, `test_graph_does_not_depend_on_the_queries_of_earlier_searches`,
`test_searches_together_ask_for_at_most_one_allowance` and `test_addition_from_the_same_model_changes_at_most_one_percent_of_marks`.

**A regression,** found by `test_graph_states_the_records_that_count_and_those_that_wait`. A stored-only search called a pair `adjacent` whose test the official search had skipped. Both now withhold it.
