# Margins and rare variables together average the noise away

Found by an independent test of the [noise floor](tables-average-noise.md), by a model.

**Symptom.** 121 tables, of 4 common variables or their subsets with triples of 1% variables, gave a cell of 3 records with a deviation of 4.75, against a promised 10.

**Cause.** The floor took the larger of two estimators' precisions, one from margins and one from omitted rare levels. The two compose.

**Fix.** The floor no longer lists estimators. It is a Cramér-Rao bound: if a change d of the records raises a cell by 1, no estimate that follows d is more precise than
the sum of |change of table|² / s² over the tables. Any d gives a bound. For a cell of the variables V, the site takes the best d that changes V's cells freely, and gives the changed records the other
variables in their marginal shares. A table T then acts as a table of T ∩ V, with its precision times Σ share² for each other variable, and the earlier formula applies.

- The number of records counts as known, since the count and the moments give it. A cell thus depends only on tables that share a variable with it. A cell that is already
  over the limit, as after an upgrade, used to exclude every table.
- A variable with one released level stands for its gated level, which a subtraction gives.
- A regression of two discrete variables counts as their table.
- A dense V keeps the bound for unbiased estimates.
- A new table must leave room for 30% of what margins add to its cells. A cell at the limit would exclude each later table with one of its variables. On 24 studies with two causes of everything, that cut the skipped tables from 463 to 374 of 1,900.

**Result.** On real processes 32 of the 121 tables are answered, and the deviation is 11.1 (measured error 12.1).

**Cost,** on first searches:

| Studies | Skipped tables, before and after | `adjacent` edges |
|---|---|---|
| 18 from the simulator, with 10 to 120 variables; 12 random discrete networks; 12 logistic networks of common conditions | 0, 0 | Unchanged |
| 3 logistic networks of 120 variables, two of them with two causes of everything | 0, 0 of 1,238 | Unchanged |
| 12 logistic networks of 10 to 40 conditions with a base rate of 3%, half with two causes of everything | 12, 128 of 693 | 489 to 391 |

The other edges become `unresolved`. Those refusals are needed. In three such studies, exact least squares on the joint table gave cells of 0 to 8 records a deviation within 20% of the bound,
and down to 6.8: honest searches were under the floor.

An exploratory search after an official one skips a test in the small study of `test_exploratory_search_and_diff`, whose official search has bought many tables of that pair.
That test now expects the diff to name the skipped test, and compares the whole descriptions. A reviewer judged that weaker, and restored the old claim as the expected failure `test_exploratory_search_after_an_official_search_skips_no_test`.

## One small site skipped tests for all

**Symptom.** A site of 3,000 records beside one of a million refused 43 of 200 tables, and 22 of 125 edges became `unresolved`.

**Cause.** No set is dense at such a site, and its tables counted in full although the count gate had emptied them.

**Fix.** A paid table without a released cell does not count. That study now skips nothing.

**Still open.** A table with a few released cells counts in full, since subtractions of such slices give small cells. The same study with a site of 10,000 records skips 34 tables (none before the new bound).
A test is decided from all of a roster's sites or not at all, so the other sites' answers cannot be used.

## The moments: open

The moments alone give a cell of two rare variables with a deviation of 10. With tables at their floor that becomes 7.1, and by calculation 6.3 for three variables.
Attempts, on 16 logistic networks of 14 or 30 conditions at 3 sites, with 30,000 or 200,000 records each:

| Design | Skipped tables | `adjacent` | Falsely `separated` |
|---|---|---|---|
| **The moments do not count** | 0 of 210 | 314 | 19 |
| They count | 57 | 254 | 19 |
| They count, except for pairs whose cells are all 6 deviations above the gate | 35, nearly all tables of the 4 small studies of rare conditions | 293 | 19 |
| They count, with 1.41 times their floor | 4 of 184 | 281 | 33 |
| They count, with twice their floor | 0 of 164 | 285 | 52 |

More noise gives wrong claims and needs a new answer version. Without it, one small site would skip every table with two rare conditions. No design closes the gap, because a merge releases the moments again.

## Variables that a cell determines: open

If a further variable is nearly a copy of one of V's, the cell's records do not have it in its marginal shares, and a table gives more than the bound assumes. Eight such variables gave a deviation of 6.8.
Counting every table in full, whatever its other variables, is safe against that. It skipped tables in 19 of 36 studies, and 11 of them kept under a third of their edges. It was rejected.

**Tests.** `tests/privacy/test_count_precision.py` compares the formula with the bound on the joint table. In `tests/site/test_noise_floor.py`: `test_margins_and_rare_variables_together_do_not_evade_the_floor`,
`test_gated_level_is_not_determined_by_subtraction` and `test_tables_that_the_count_gate_empties_do_not_count`. The three open cases are expected failures there.
