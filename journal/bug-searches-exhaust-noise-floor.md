# Searches of 120 variables exhaust the noise floor: open

**Found by** an independent test of sites, by a model.

**Symptom.** Three common causes affect 117 conditions, at 2 sites of 150,000 records. With an addition before each later search, four searches had 308, 240, 199 and 173 `adjacent` edges. The others became `unresolved`.
With a million records a site, the first search skipped 1,753 tests.

**Cause.** A search plans its tables without [the floor](bug-estimators-compose.md), and plans others after an addition. In two searches, 131 tables shared five variables that had a cell of 4 records.
Their plain average gives that cell with a deviation of 10.8, before margins are used. With a million records, over 400 tables contain each of the three causes.

**Failed attempts,** replayed on one site's recorded batches:

| Change of the floor | Refused of 239, second search | Refused of 150, a million records |
|---|---|---|
| None | 40 | 51 |
| No reserve for margins | 39 | 63 |
| No bound for gated missing counts | 40 | 51 |
| Each shared set is dense if its exact counts are at least 10 | 40 | Not run |
| Every set is dense | 0, but small cells fall under the floor | 51 |

**Not tried.** A planner that limits the tables which share a set of variables. That changes the method, and cannot count earlier searches, since a plan depends only on the roster and the settings.

**Test.** `test_search_of_120_variables_with_shared_causes_skips_no_table` in `tests/site/test_noise_floor.py`, an expected failure. It covers the first search.
