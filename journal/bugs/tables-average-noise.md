# Permuted and nested tables average the noise away

Found by an independent test that recorded the sites' releases, by a model.

**Symptom.** One table of 8 variables in its 28 forms cut the error on small cells from 33 to 7. With 248 nested tables it fell under 3, against a
promised 10. The accounted rho was not exceeded.

**Cause.** The noise key holds the query, and the query names an x and a y although a table does not depend on them. A further variable that is
constant at the site gives the same cells under another key. The floor applies to one answer.

**Fixed: permutations.** A site answers a table only with its names ascending. The coordinator always asked for that form, so no answer changes, and it costs nothing.

## Nested tables

Before it charges a table, a site computes what all tables of a frozen cohort, in every pool and merge, would say about one count (`privacy/count_precision.py`). It refuses
those that take a deviation under `min_record_count`, and names them. The search skips only these.

- **Best linear unbiased estimate.** A table T with |T| cells and deviation s splits into orthogonal interactions, one for each subset U of its variables. It measures each with precision 1 / (s² |T|),
  and precisions add up to P(U). A cell of the variables V then has the variance Σ Π(k − 1) / (P(U) |V|²), over the subsets U of V and the level counts k of U's variables.
  A level that the marginal answer gates does not count, so a constant variable has k = 1. P of one variable is bounded too, which covers a gated level obtained by subtraction.
- **Rare variables.** Omitting a rare level biases a small cell little. So the plain average is bounded too, with a further variable counted as 1 / Σ share² levels.
  This does not apply to a *dense* V, whose cells are all 6 deviations above `min_record_count` in a paid table.
- **Regressions** of two discrete variables give their cell with a deviation of about 29, and add their precision.
- **Exploratory searches** get 40% of the precision.

A refusal depends only on charged answers. Ledger entries list their queries and dense sets, so the bound survives a lost `state/`, and clones share it. Earlier entries have only hashes.
The coordinator supplies those queries from its stored answers, the site checks the hashes, and any other charge counts against every cell.

A higher `--min-record-count` or `--search-rho` would reach the floor after a few tables, and one site's refusal skips a test for all. Such a site scales the noise of new tables and discrete regressions to the default's ratio to the floor.
Paid answers keep their bytes.

**Result.** With 163 canonical tables on real processes, the error was 3.4 before, and is 14 (11 tables, expected 10.6).

| Design, on first searches of 54 simulated studies with 10 to 120 variables | Outcome |
|---|---|
| Bound the rho of the tables that hold a variable: 12 tables at up to 20 variables, 70 at 120 | Searches need up to 20 on `discrete_network` and 81 on `registry` |
| The same for each pair | They need up to 14 on `discrete_network`, 24 on random tables, and 71 with two causes of everything |
| The bounds above, without dense sets | 50 studies skip nothing, with a least deviation of 11.9 to 39. Four, with two common causes of 18 or 38 rare conditions, keep 163 of 334 adjacent edges |
| **With dense sets** | Those four skip 12 of 528 tables, and keep 323 edges. The other 11 are `unresolved` |

The first two bounds were later [replaced by one](estimators-compose.md), with other costs.

**Cost.** Those skipped tables. A merge shares the floor with what it replaces, so a study whose least deviation is under 14 (12 of the 54, without dense sets) can skip tables after it.
A stricter site's tables are noisier at the same charge. After an upgrade, a cohort gets no new table if it is already under the floor, or if the coordinator has lost many of its paid answers.

**What remains.**

- The count, the marginals and the moments each keep the floor alone. In 13 of the 54 studies the moments are exactly at it, so including them would refuse every table with that pair.
  Moments and tables together can thus give a cell of two variables with 0.7 of the floor. [Three attempts](estimators-compose.md#the-moments-open) failed.
- A merge and a refresh release the summaries again, and a refresh has a new floor.
- Knowledge of the other patients, or that two variables are copies, is not covered. Against all knowledge the deviation is 1 / sqrt(2 rho), and 10 would need a lifetime rho of 0.005.

**Tests.** `tests/site/test_noise_floor.py`; `tests/privacy/test_count_precision.py` compares the formula with least squares; `test_equivalent_spellings_of_a_query_are_refused`.
The lost answers of an earlier release are an expected failure.

**Since [epochs](../epochs.md).** No tables or regressions remain. Each release keeps its own share of one floor, so no reserved query is refused. `tests/site/test_noise_floor.py` measures the sum on a running site.
