# Which tests are repeated at row level

## Problem

A search decides tens of thousands of moment tests, and the budget allows about one row-level regression for each variable.
Every query also costs passes over up to 50 million rows, and another roster pays again for each query that it does not share.

## Which conditioning set

Adjacency F1 on `discrete_network`, seeds 1 and 2. Moments alone gave 0.843 and 0.813.

| Step | F1 | Queries | Code |
|---|---|---|---|
| Repeat each weak edge's weakest moment test | 0.874, 0.830 | 37, 39 | not kept: `weakest.get_key` for each edge under 0.1 |
| Estimated parents of either end, two rounds | 0.944, 0.953 | 57, 80 | 5bfb4b2 |
| Three parent estimates, no cutoff, tables of 4,096 cells; restore a pair if three row-level tests are all dependent | 0.960, 0.992 | 191, 200 | not kept |
| Restore after one test, and let the second round remove the pair again | 0.992, 1.000 | 188, 200 | ebf872e |

The first step was my wrong guess. Where moments are biased, the minimum over hundreds of sets is one in which the bias and an
open path cancel. It had up to six members and seldom held the true separator. The parents come from collider votes that
are weighted by edge strength, because the false edges themselves mislead a plain orientation.

Restoring matters beyond its own edge. One missed parent (moment effect 0.003) kept three false edges at its child alive.

## How few

At first every search used its whole allowance. On 20 million rows with complete, additive data, 378 queries took 68 of the
search's 132 s and removed one edge. I logged the score of every test that removed an edge:

| Variables of the test | Scores of removing tests | Cutoff |
|---|---|---|
| Complete, not all discrete | 10 of 11 under 0.012 | 0.02 |
| Some often missing | all but 2 of about 80 under 0.09 | 0.12, later 0.06 |
| All discrete | up to 0.245 | 0.25 |

The simulator has no interactions between continuous causes, so two common neighbors get a cutoff of 0.22 by
argument: it covers an interaction as strong as the main effects, as `tests/row_level/test_refinement.py` checks. It adds 2 queries
to the 46 of a 300-variable search with a cutoff of 0.12.

With the cutoffs, `homogeneous` went from 78 queries and 80 s of CPU to 4 and 8 s, and `demo` from 32 queries to 6. F1 on
`missing_panels` and `combined`, seeds 2 to 4, moved by at most 0.005.

## Reuse across rosters

Leaving out one of 8 sites of a discrete network changed 0 to 2 of the 52 first-round removal tests, and 72% to 89% of all
queries were reused. The rest follow from pairs that are restored for one round: their separating set is the noisy minimum of
several. The second round first ranked each edge's untested sets afresh, and so added tests of true edges; counting the
earlier tests cut that round from 20 queries to 13. On `combined` with 40 variables, reuse was 28% to 88%, lowest without the
first site, because the moment skeleton itself then differs. Reusing the previous roster's choice would fix this, but
would make the graph depend on history.

What a site pays is the union of the queries over all rosters. Here are 91 nightly searches on `combined`, each site absent
with probability 5% (`experiments/nightly_budget.py` at commit 5bd2c7f), beside the mean F1 on `missing_panels`:

| Rule for tests with missing values | rho at the most charged site | F1 |
|---|---|---|
| Three parent estimates, cutoff 0.12 | 0.251 | 0.985 (seeds 1 to 4) |
| One estimate, cutoff 0.12 | 0.190 | 0.975 (seeds 1 to 6) |
| One estimate, cutoff 0.06 | 0.158 | 0.974 (seeds 1 to 6) |
| **Three estimates, cutoff 0.06** | 0.162 | 0.982 (seeds 1 to 6) |

The chosen rule also has one estimate for regressions on complete variables. Dropping weakly related members from the sets, or
a steeper penalty on an edge's further tests, changed the union by 10% or less. Restoration by regression changed F1
by -0.016 to +0.020 on four data sets, and stays because three of them gained.

The same run gave 0.206 once the cutoff for two common neighbors was 0.22. The moment tests also changed between the two runs, so
the cutoff may not be the whole cause. Four such quarters still fit the default budget.

## A third round, after orientation

At 10 million rows, Alarm had 6 false edges and Insurance 2 to 4, all `unresolved`. Nearly all had one of two causes:

- The moment test given the true parents is inconclusive, with an effect of 0.45 to 0.96. The first two rounds rank by that effect and never reach it.
- `cancellation.py` restored the pair after the row-level phase, because the true parents interact.

The marks name the parents better than the votes do, so a last round asks for subsets of the possible parents, those with all marked parents first.

| F1 | `discrete_network`, 8 seeds | Alarm, 2 seeds | Insurance, 2 seeds |
|---|---|---|---|
| Two rounds | 0.978 | 0.911 | 0.901 |
| A third for unresolved pairs, and the new rule for weak edges | 0.991 | 0.995 | 0.932 |
| Its tests remove an edge only if their whole interval excludes it; restored pairs too | 0.991 | 1.000 | 0.932 |
| **Also weak `adjacent` edges between discrete variables** | 0.995 | 1.000 | 0.932 |

Insurance is scored here on its 52 published edges. Two of them, from `RiskAversion` to `MakeModel` and to `VehicleYear`, change no row of a table, so no
method can find them. `benchmarks.published_networks` leaves them out. The other misses point into `Theft`, which has a prevalence of 0.1%: a set with its effect
`ThisCarCost` cancels one, and the other has an effect of 0.012, under a table's margin. At 215,000 rows Alarm stays at 0.88: tables are too noisy there to remove an edge.

A regression now needs its whole interval to exclude the effect, in every round. With half the margin, one given a child of the outcome removed a true edge
with an odds ratio of 2.2. Over 500 studies, missed edges fell from 321 to 314, and false unresolved pairs rose from 152 to 165.

The round's regressions differ between rosters, so they add to what a site pays. The rho is that of the 91 nightly searches above.

| Regressions for each pair | rho at the most charged site | F1 on `combined` and `missing_panels`, seeds 1 to 5 | Unresolved pairs |
|---|---|---|---|
| 0 | 0.181 | 0.984 | 41 |
| **1** | 0.219 | 0.986 | 31 |
| 2 | 0.237 | 0.986 | 30 |

## Marks

`python -m experiments.row_level_marks SCENARIO SEED...` repeats at row level the tests behind every wrong mark and behind 10 right ones of each study.

| Scenario | Marks | Units a variable to test all | Wrong marks contradicted | Right marks contradicted |
|---|---|---|---|---|
| `discrete_network`, seeds 1 to 8 | 645 | 3.7 | 4 of 4 | 2 of 80 |
| `missing_panels`, 1 to 3 | 476 | 27 | 0 of 4 | 6 of 30 |
| `combined`, 2 to 4 | 499 | 23 | 6 of 10 | 6 of 30 |
| `heavy_tails`, 2 to 4 | 468 | 29 | 5 of 5 | 6 of 30 |

The whole allowance is 5 units a variable. Even with no limit, dropping each contradicted mark would lose about 25 right marks for each wrong one with regressions,
and about 4 with tables. So no test is asked for a mark alone.

## Not done

A cause with no main effect, as in an exclusive or, needs a table for each pair of a variable and the parents of another. That is quadratic in the variable count.
