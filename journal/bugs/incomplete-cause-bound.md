# The bound of an incomplete cause withdraws many true edges

Open. Found by an independent test of the method, by a model.

**Symptoms.** In the scenario `registry` (40 sites, 300 variables, about 1,720 edges), fewer true edges are `adjacent` than in 0.4.0: 796 instead of 907 with 20 million rows (seed 2003),
775 instead of 959 with 12 million (7741), and 85 instead of 202 with 6 million (7742), at 9e7e470. In seed 7741, `_check_incomplete_causes` doubts about 405 true edges and 19 false pairs.

**Cause.** The bound is a factor times the unconditional slopes between the incomplete variable and both ends. Three things widen it:

- Any shift of a mean counts as missingness by the variable's own value, so most panels get the largest factor, 2. The simulator's panels are missing by other variables,
  and their strongest separations leave about a tenth of the path.
- An unconditional slope includes the path over the edge itself. If age causes both a lab value and Y, their correlation counts against the edge between age and Y.
- A withdrawn separation counts as an edge of the incomplete variable, with its unconditional slope. Seed 7741 has over 1,000. Of the 186 doubted edges that 0.4.0 calls `adjacent`, 124 are doubted only through such pairs.

**Attempts.** None was kept: each that recovered more than a few edges of `registry` also made false edges `adjacent` in a sweep. The source is unchanged.

A study of the sweep has age, sex, an incomplete Z that both cause, and 5 to 20 binary or continuous effects of Z, some also of age and sex, at three sites with 170,000 or 600,000 rows.
Z has one of 17 masks: by its own low, high, outer or central values, by age, sex, an effect or a hidden cause, with a logistic rule or a threshold.
In 510 tuning studies, the rule prevents 718 false edges and costs 1,540 true ones.

The first table recomputes the rule on stored tests. Its counts for `registry` are edges that 0.4.0 calls `adjacent` and this rule no longer doubts; another rule still may.

| Change | True edges gained, seeds 7741 and 7742 | False edges added to the 510 studies |
|---|---|---|
| No factor for missing values | 181, 53 | 718 |
| Half the factor | 116, 37 | 81 |
| The factor is twice the share of the path that the variable's five most precise separations leave, by their median | 108, 40 | 198 |
| The same, but at least a quarter of the factor | 102, 40 | 124 |
| Withdrawn separations do not count | 124, 27 | 154 |
| A withdrawn separation counts with its upper bound | 109, 17 | 11 |
| The same, with 1 added to the factor | 98, 12 | 4 |
| Slopes given the edge's set and its other end, with 1 added | 82, 7 | 5 |
| A: a withdrawn separation counts with its upper bound times the root of the number of the variable's neighbours in its set | 65, 10 | 0 |
| B: slopes given the other end, with 1 added | 42, 5 | 0 |

A measured factor fails because the bias differs between paths: a mask that depends on one end biases that end's paths most.
A, limited to `Doubt.BOUND`, and B were then implemented together. Each version ran as a whole search, on new seeds of the sweep:

| Version | True `adjacent` edges, seeds 7741, 7742, 8600, 8601 | Sweep: studies | True edges gained | False edges added |
|---|---|---|---|---|
| Unchanged | 769, 86, 424, 250 | | | |
| A and B | 847, 89, not run, not run | 680 | 212 | 8, from A |
| Also 1 added to the factor of A | 829, 89, 434, not run | 1,020 | 230 | 1, from B |
| Also B only where its test is `dependent` | 818, 89, 434, 266 | 1,020 | 187 | 1, from A |

No version added a false edge to `registry`. In all their failures in the sweep, Z was recorded only on one side of a threshold, of itself or of an effect, and its other effects had cancelled a true edge of Z.
A test's upper bound then understates that edge. The last version gains 2% to 6% more `adjacent` edges, about a quarter of the loss in seed 7741, and its false edge has an effect of 0.50.
Missing claims were preferred to that wrong one.

**Not tried.** A site's answer could give each variable's variance among the records of a panel, which would tell a threshold from a mild selection. That changes the answers.

**Test.** `test_strong_edge_is_adjacent_beside_an_incomplete_variable_that_cannot_explain_it` in `tests/accuracy/test_known_errors.py`, an expected failure.
