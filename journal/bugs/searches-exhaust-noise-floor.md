# Searches of 120 variables exhausted the noise floor: fixed

**Found by** an independent test of sites, by a model.

**Symptom.** Three common causes affect 117 conditions, at 2 sites of 150,000 records. With an addition before each later search, four searches had 308, 240, 199 and 173 `adjacent` edges. The others became `unresolved`.
With a million records a site, the first search skipped 1,753 tests.

**Cause.** [The floor](estimators-compose.md) bounds the tables that share variables, and the planner asked many that could decide nothing. In a replay:

| Tables | First search | New in the second | First search, a million records |
|---|---|---|---|
| A condition with its neighbours | 114 | 4 | 46 |
| A cause with one condition and its strongest other effects | 267 | 163 | 67 |
| A separated pair with the causes | 141 | 32 | 510 |

Those of the second row shared five or more variables, and a small change of the moments selected other effects. With a million records, the causes' interactions leave a significant effect in hundreds of separated pairs. Their tables came first, and used up the floor.

**Fix,** in `discovery/row_level/tables.py`. The floor is unchanged, and a plan still depends only on the roster and the settings.

- For an edge x-y, an end y with over 12 other neighbours omits each that is separated from x with y as a non-collider. What remains is usually in x's own table.
- Separation trials with a common member get a fifth of the allowance. Those with the largest effect relative to their upper bound come first. Each edge that they restore adds a fifth.

**Result,** on real processes: 315, 316, 316 and 315 `adjacent` edges, and with a million records 335, 335, 335 and 336. No test is skipped. A later search takes about 8 s instead of over 120.

First searches on unused seeds, before and after. No mark was wrong.

| Studies | False `adjacent` | Falsely `separated` | `unresolved` | Queries |
|---|---|---|---|---|
| 12 random tables of 45 variables with three shared causes | 41, 33 | 21, 19 | 1,758, 1,606 | 2,205, 2,157 |
| 10 of five published networks, and 4 random tables | 4, 4 | 57, 57 | 711, 696 | 1,740, 1,675 |
| 4 like the reported one, with 10 effects that change sign | 0, 0 | 4, 4 | 329, 653 | 2,235, 1,162 |

Five clinical registries of an independent generator have no false `adjacent` edge and no wrong mark. The two that were also run before, and the control, have the same counts of claims.

**Cost.** In the last row, more pairs stay `unresolved`, because no table tightens their bound. In one of those studies three restored edges raised the limit up to the floor: 31 tables were refused, and it had 4 `adjacent` edges fewer.
An effect that changes sign, and leaves less than its bias bound, can go unchecked.

**Rejected planners**

| Design | Result |
|---|---|
| Only the first rule | Separation trials took the freed allowance. A million records gave 242 `adjacent` edges, against 267 before |
| A fixed limit on separation trials | On 32 studies, 105 false separations against 101, and 4 wrong marks against 0. In another, restored edges had ranks up to 346 by their effect |
| A tenth of the allowance | 60 more `unresolved` pairs at a million records, and no more edges |
| Significant effects first | Missed 3 restorations in one study |
| Filtering from 7 neighbours | Half as many refusals with rare conditions, but more false claims on 11 random tables: 35 edges against 29, and a wrong mark |

Treating a refused table like an unplanned one was not tried: it would call an edge `adjacent` without a test that the planner found necessary.

**Failed changes of the floor,** replayed on one site's recorded batches:

| Change | Refused of 239, second search | Refused of 150, a million records |
|---|---|---|
| None | 40 | 51 |
| No reserve for margins | 39 | 63 |
| No bound for gated missing counts | 40 | 51 |
| Each shared set is dense if its exact counts are at least 10 | 40 | Not run |
| Every set is dense | 0, but small cells fall under the floor | 51 |

**Still open.** On real processes and an unused seed, seven searches had 305, 307, 306, 308, 283, 291 and 287 `adjacent` edges. The last three skipped 170 to 414 tests.
Every refusal came from the floor: the sites had spent rho 0.112 of 0.2. A replay of the bundles shows three steps.

1. One condition was an end of over 60 separation trials in every search. The limit counts only a trial's members, not its ends.
2. In the fifth search, 27 of those pairs had another separator, and so another table. The floor refused 22, each with that condition and two causes.
3. An edge's trial reuses any planned table that has its variables. Of the 25 lost edges, 23 reused a refused one.

Giving each edge its own table kept 305 `adjacent` edges in that search, but the further tables reach the floor in small studies: of 24 with 20 or 30 variables, 22 lost edges, and 8 lost all.
Asking for the edge's own table only after a refusal was not tried: a pair with a skipped test is promised to be at most `unresolved`.

Nine studies of 20 to 45 rare conditions have 32 refused tables, against 104. A condition that is an end of many separation trials can have some refused. Tables that release 0.5.0 bought count until a refresh.

**Tests.** `tests/discovery/test_tables.py`. In `tests/site/test_noise_floor.py`: `test_search_of_120_variables_with_shared_causes_skips_no_table` and `test_searches_after_additions_skip_no_table_of_an_edge`.
The one for 20 variables with rare causes, and `test_refused_table_of_a_separated_pair_leaves_no_edge_unresolved`, are expected failures.

**Since [epochs](../epochs.md).** No tables or regressions remain. Each release keeps its own share of one floor, so no reserved query is refused. `tests/site/test_noise_floor.py` measures the sum on a running site.
