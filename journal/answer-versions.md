# Answer version 5, and what an upgrade costs a site

## The problem

Every cohort id covered the answer version, so a new version made each site release its records again. Version 4 came with a new price table, which had room for that. Version 5 does not: a site in service has spent its period's export.
It would have left every search until the next period, which can be a year, unless its steward bought a correction. In the export's own quarter, a site with one population and one further study cannot buy one, because the floor has 0.125 left and a correction needs 0.156.

## Options

| Option | Result |
|---|---|
| Release again as an automatic correction | Not built. It takes the one correction of a yearly site, charges each population and study again, and is impossible in the case above. It also discloses more, and recalls none of the earlier answers |
| Release again outside the floor, paid by the later periods | Not built. Two releases of one epoch would give a cell with a deviation of 7, and a site with three populations would still lose one |
| Exports keep their version's ids, new ones get other ids, and `site replace` releases the same records again | Built, with 7 tests. It needed a version in 8 places of the life cycle. New ids also changed every seeded draw: over 30 of the first 650 statistical tests failed |
| **Ids cover only `MIN_ANSWER_CODE_VERSION`** | The life cycle is unchanged. The ledger's commitment already admits one answer for each cohort and query, whichever version computed it |

The answers describe themselves: one of version 4 lacks `has_few_values` or `mask_noise_ratios`, and is read as before. A site computes its summaries ahead, so the store's checksum covers the version, and an earlier version's body is used only if it is paid.

**The cost.** A site that loses its stored answers cannot compute those of version 4 again, so it [downloads them](bugs/lost-answers-of-version-4-strand-a-site.md). The answers of version 4 keep their faults until then too.

## The upgrade on real processes

Three replicas and five sites of 0.10.0, and of 0.11.0, had answered an export, an addition, a further study, a population and a fit. One site had also spent its correction. The replicas and then the sites were upgraded one by one.

| Check | From either release |
|---|---|
| Searches with 0, 2 and 4 upgraded sites | Paused, paused, and published with the same adjacent edges |
| The three searches with all sites | The same adjacent edges, and no charge |
| The three earlier graphs | Equal documents |
| A new addition, with its population, and a new fit | Answered. Only the fit raised the spending |
| `verify` derives the earlier plan again | 1 of 3 plans of 0.10.0, and 3 of 3 of 0.11.0 |

## Few values in a small cohort

Only the finest grid, from 1,000 deviations of a bin's noise, gives quantiles that show a tie. Version 4 missed it in 35 of 60 variables with four values at 5,000 records and 41 variables, and in every Poisson count up to 70,000 records.

| Option | Result |
|---|---|
| Assume few values wherever the grid is coarse | It follows from the dictionary and the count alone. By calculation it multiplies the noise on a correlation by 6 with 8 variables, by 2.6 with 20 and by 1.3 with 40. Not built |
| The peaks of the last histogram, which cost no budget | No miss with 32 cells. With 16, a cell still got up to 6.1 times its share |
| A noisy count of the tied records, for a tenth of the variable's rho | No miss, but it changes the quantiles of every variable that gets it |
| **The count with 16 cells, and the peaks with 32** | No miss in 2,300 variables with ties |

Both tests assume few values until the noisy number excludes them. The jump must also allow for the quantiles' resolution: without that margin, one case had 1.07 times its share.
In 140 random distributions of 2 to 7 values and an isolated one, at 2,500 to 30,000 records, version 4 exceeded the share in 45, by up to 237 times. Version 5 used at most 0.75 of it.

A variable with many values and one isolated value is still taken to have no cells, at any size.

## Collapsed quantiles

Under 40 deviations of a cell's noise, the empty outer cells decided the quantiles, and so the next grid. The site now selects the range of cells that best explains the counts, and declares a tied median only if the tied count is clear.
If no grid has resolved the values, it suppresses the variable. My first version released those instead: a false logarithmic bin then gave quantiles near 1e24 that no longer looked collapsed, and a mean of 2.7e23.

These are 12 studies with eight sites of 1,000 to 1,350 records, two of 10,000, and 40 continuous variables:

| Variant | Usable marginals of 400 | Quartiles beyond their noise | Median error of a group's mean | Its error over its stated noise |
|---|---|---|---|---|
| Version 4 | 348 | 11 | 2.09 | 0.82 |
| A penalty of 2 for each cell | 383 | 2 | 0.58 | 1.19 |
| **A penalty of 1** | 359 | 0 | 1.23 | 1.11 |

The higher penalty cuts real tails, and `describe` then understates its noise.

## Two changes of one family sum

`noise_floor.py` bounds the change u of a sum as a product of features, and `coefficient_floor.py` its change v through the fitted values. The floor added u² and v², and omitted 2 u v.
The known plan did that to a score. The same holds for the information matrix: 40 logistic families of plain binary variables, with an intercept of 1.5, gave a pair's cell 1.65 times the share. With the product, the best of 72 such plans had 0.73.

The product alone raised the mean z-score of independent pairs from 0.15 to 0.37, through the noise on the information. A tighter bound on the logistic function's derivatives took that to 0.29, with a standard error of about 0.06.
In that study the scores now have 5% more precision than in version 4, and the information 11% less. The mean margin of a hazard ratio with a rising baseline rose from 0.103 to 0.117, over 12 seeds.

**Open.** The clipping weights are not bounded. If half of the records had all of 40 outcomes that the marginals show as rare, the same measurement gave 6.5 times the share. The released marginals exclude those records, but not a smaller group of them.

## The floor of tables from several queries

It stays tested and not proved. `experiments/table_floor_bound.py` computes a bound that does add up across queries, by a search over all cells of up to 8 variables:

| Tables of binary variables | Noise, relative to the released bound |
|---|---|
| One of 8 | 0.71 |
| Five of 8, among 10 variables | 0.78 |
| All pairs of 10 | 1.27 |
| All triples of 10 | 1.69 |

That is affordable, but the search grows with the eighth power of the variables. And it adds a record, where the other rounds exchange records, so it would not prove the sum over all rounds either.

## Equal exports

The coordinator still sees whether a full export equals an earlier one. No fix can keep the promise that an unchanged export is free: two exports that differ in one record must get independent noise, or their difference shows that record, and equal ones then show by their equal answers.
The alternative is to charge every full snapshot as a new export. The comparison of the upgrade's options gives its cost: a steward who freezes the same file again, as after a lost disk, would wait for the next period or spend the correction.

## What the floor costs

These are means over unused seeds of `experiments/floor_accuracy.py`. The comparison turns off the bounds for masks, profiles and the product of two changes. It has no protection of masks at all, so it overstates the cost.

| Study | Variant | True edges found | False edges | True edges separated | Unresolved |
|---|---|---|---|---|---|
| Panels, seeds 31 to 36 | Without | 133.2 | 0 | 2.5 | 23.2 |
| | Version 5 | 129.5 | 0 | 2.8 | 24.5 |
| Clinical, seeds 31 to 34, clear edges | Without | 261.0 | 0.25 | 2.25 | 79.0 |
| | Version 5 | 262.5 | 0.25 | 2.75 | 82.8 |

One seed of the panels lost 26 of 118 edges, and no other more than 2. In three alternating runs on a loaded machine, the summaries of 120 variables took 0.14 to 0.19 s of CPU time with 0.11.0 and 0.17 to 0.23 s with version 5 at 10,000 records. At 200,000 records they took 0.55 to 0.64 s and 0.51 to 0.61 s.

## Tests that rested on one draw

The changed noise failed tests that passed only with some draws, also in version 4. I first gave them other seeds, which hid the errors that they showed. Each wrong claim is now an expected failure, and the other tests check several seeds.

| Test | Passing seeds in version 4 | In version 5 | Now |
|---|---|---|---|
| `test_many_effects_of_a_hidden_cause_do_not_separate_two_further_ones` | 1 of 16 | 1 of 16 | Expected failure, and a limit on the mean |
| `test_pair_without_an_edge_is_not_adjacent_at_low_noise`, registry 60 | 2 of 4 | 3 of 11 | Expected failure |
| `test_score_that_the_order_puts_last_is_not_separated_from_its_effects`, 217 | 5 of 8 | 3 of 8 | Expected failure |
| One draw of `missing_mediator_99` without a false edge | 89 of 90 | 88 of 90 | Expected failure |
| `test_shape_that_differs_between_sites_gives_no_false_edge`, opposite phases | 5 of 10 | 6 of 10 | 6 seeds, with an expected failure in `test_opposite_seasons.py` |
| `test_iod_lists_graphs_with_and_without_the_edge_of_a_pair_without_power` | 1 of 8 | 1 of 8 | 4 seeds |
| `test_outcome_that_is_recorded_for_part_of_the_range_of_age`, undeclared | 4 of 8 | 2 of 6 | Medians of 7 seeds, and an expected failure for the precision |
| `test_fit_leaves_out_the_suppressed_level_of_a_confounder` | 8 of 12 | 8 of 12 | Coverage and median width over 12 seeds. The binary one covered with 58 of 60, and 39 of 40 in version 4 |
| `test_regression_of_the_search_allows_for_a_level_that_only_some_sites_release` | 4 of 6 | 5 of 6 | 6 seeds |
| `test_each_level_of_by_has_its_effect_and_a_test_of_interaction` | 12 of 12 | 11 of 12 | 4 seeds |
| `test_noise_of_many_covariates_does_not_inflate_a_slope` | 9 of 10 | 8 of 10 | 4 seeds |
| `test_default_share_is_the_least_that_reaches_the_width` | Not measured | At least 3 of 4 | 4 seeds |
| `test_hazard_ratio_does_not_depend_on_the_baseline`, rising | 11 of 12 | 8 of 12 | The same seed and limits at 24 sites, and the median margin of 5 seeds at 4, where the first has 0.159 against the limit of 0.15 |

The rates for registry 60, score 217 and the hazard ratio in version 4 are those of version 5 with the earlier family floor.
