# A search under a committed plan

## Problem

The prototype of the [family method](family-method.md) asked its rounds and decided its skeleton in one function, on one roster, at default settings.
The product derives a plan once, and then searches it for months: on rosters that differ from the plan's sources, with cohorts that answered older plans,
with any settings, and from decided tests after a failover. `verify` must get the same bytes on another machine.

## Decisions

| Question | Decision | Why, and what was rejected |
|---|---|---|
| How do the plan and a search agree? | Both run `gather_evidence` on the rounds that have answers. The plan then asks `plan_round` for the next one | A search on the plan's own sources repeats its parents exactly, and the selection exists once. The cost is that the summary and the first parents are computed three times |
| Does a search sample its own orders? | No. The first round pins all 240 samples and their consensus. A search samples again only if its knowledge contradicts one, or it has a new variable | Another roster would give other chains, and a family fits only the order that it was planned for. The marks use the same samples, in place of 16 chains of their own |
| What names a family test? | The pair, the set and the index of a regression in the roster's plan | Both rounds can test one pair given one set, and the search compares them |
| How does a cohort with an older plan count? | Its own regression is fitted apart, and the estimates are pooled by precision | Its terms and coefficients differ, so its sums cannot be added. A regression with a member that the current one lacks is not used: one Newton step cannot remove a strong logistic term |
| How does `variables` work? | The method runs on a `Summary` of the selected variables, with their own indices | A mask would have to be respected by every function. Variables without data are left out the same way |
| How does `max_depth` work? | `Tester` cuts a larger set, and marks the test | The selection and the challenges need no special case |
| One verdict rule or two? | One. A record gains 16 bytes, with all that the rule needs from the pooled summary | The prototype judged moment tests again in the search. `test` and `explain` would then have contradicted the graph |
| When is a test committed? | Small batches are used at once, and committed in groups of 2,000 | Stepwise selection has a batch for each step of each child, and each commit is an entry of the log |
| What is an edge's support? | Its own tests, judged at 20 quantiles of their errors | Repeating the search on 20 replicates would need 20 fits of every family. With random draws, edges just over the threshold got 0.775, so a check now keeps the promise of 0.8 |

The pooled fields of a record keep five significant bits. At full precision, a visible pair would give the prevalence at a site that withholds its evidence.
A bundle of such a graph has no plan, so its family tests have no estimates by site.

## Other rosters and settings

Development generator, 120 variables, 12 sites, 3 million rows, means of the tuning seeds 1 to 3, at commit 1fb5da4:

| Search | Edges with a family test | Clear `adjacent` | With an arrowhead | False `adjacent` | False `unresolved` |
|---|---|---|---|---|---|
| The plan's own roster | 89% | 84.5% | 50.9% | 0 | 8.8% |
| Without one of its sources | 88% | 83.8% | 50.4% | 0 | 9.0% |
| Tiers in the dictionary | 89% | 88.2% | 78.9% | 0.7 | 6.8% |
| Tiers in a knowledge file, so the plan lacks them | 72% | 87.6% | 78.1% | 0.7 | 8.8% |

The guess was that tiers from a file would lose most families, and that `run` would have to copy them into its dictionary. It does not.

The same three studies at commit 1e95c74, where every second site has answered only an earlier plan, which those six sites gave:

| Roster | Edges with a family test | Clear `adjacent` | With an arrowhead | False `adjacent` | False `unresolved` |
|---|---|---|---|---|---|
| One plan | 88% | 87.5% | 50.8% | 0.7 | 13.1% |
| Two plans | 81% | 82.8% | 48.9% | 0.7 | 15.3% |

A plan that extends a base plan ignores it, and is derived anew.

## Exact tests showed two gaps

The earlier search gave the true PAG with a separation oracle. The prototype had never been run on one. `testbed/search` now gives it the exact
partial correlations of a linear model.

| Search | Wrong graphs of 300, with hidden confounders and selection | False `adjacent` of 6,446 true edges | With overlap, 250 graphs: `adjacent`; false; `unresolved` |
|---|---|---|---|
| Release 0.7.0, with a separation oracle | 0 | 0 | 2,125; 0; 1,207 |
| The prototype | 43 | 68 | 3,112; 152; 300 |
| With `remote_sets.py` and `checks/coverage.py` | 0 | 0 | 2,493; 0; 880 |

**Hidden confounders.** The false edges had partial correlations of up to 0.15. Nearly every missed separator dropped two to five parents, or added as many common
neighbours, and often no single change shrank the effect. The search now predicts all subsets of the best-ranked nearby variables from the pooled matrix, and tests the first that
reaches 0. It may examine one set for each 3.5 standard errors of the effect, so that about one cancels by chance at most, and a set separates the pair only if that
expectation is under 0.06. On two development studies this changed no status. Restoring the earlier Possible-D-Sep search would have kept about 900 lines and a second orientation.

**Overlap.** The pooled matrix has no entry for two variables that are never observed together, so nothing predicted a set with them.

| A variable doubts an edge if | False `adjacent` in 250 graphs | Clear edges lost on two development studies |
|---|---|---|
| It is never observed with one end, and correlates enough with the other | 7 | 1.0% |
| The same, but only if it is joined to the other end. Also if it is a common neighbour that is never observed with another neighbour | 4 | 0.3% |
| Also the other causes of a common neighbour | 0, and 1 in 600 graphs | Not measured apart |

The comparison with exact IOD later found [3 false edges in 200 other graphs](bugs/separator-that-no-site-holds.md).

The earlier search left an edge unresolved whenever no site held all its possible separators. The new one trusts the pooled matrix where every entry is measured. So in a
chain whose sites hold two variables each, the two true edges are now `adjacent`, although independences alone do not decide them.

## The same bits on every machine

`numerics/` has the products, the elimination, the eigenvectors and the elementary functions, and a test forbids the others in `discovery/` and `independence/`.
The matrix repair needs 40 eigendecompositions. It records the QL rotations and applies them only to the vectors that it needs: at 600 features that takes 58 ms for a few vectors
and 122 ms for all, against 51 ms for LAPACK on one core. The start value of a binary regressor had used Brent's method, and is the root of a quadratic.

A development study (40 variables, 8 sites, 600,000 rows) and a study of 4 variables with a learned season each gave the same answers, plan, records and graph twice: with 3 threads and AVX-512, and with one thread,
kernels compiled for Nehalem, NumPy's baseline code, and the C library's functions without FMA. No other architecture or operating system was tried.
