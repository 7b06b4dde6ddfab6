# Small studies of mostly zero variables skip regressions: fixed

**Found by** an independent test of sites, by a model. It is a cost of [an earlier fix](floor-omits-small-groups.md), which stays because that bug broke the noise floor.

**Symptom.** 4 of 12 studies with 8 to 14 variables skipped a test within four searches, and 1 or 2 edges became `unresolved`.

**Cause.** The floor permits 2 regressions of two mostly zero variables, and a search plans up to 3 for an edge in one round.

**Failed attempt.** A third would fit if one answer's deviation were 21, as first measured, instead of the assumed 17. Moving records between the cells, at prevalences of 10% to 40% and 600,000 records,
gave least deviations of 15.6 without a conditioner, 17.7 with a binary one and 22 with a continuous one. Three regressions can thus give 9.8, so the limit stays.

**Not tried.** A planner that asks at most 2. It would help only a first search, and would call an edge `adjacent` after fewer tests.

**Test.** `test_search_of_mostly_zero_variables_skips_no_regression` in `tests/site/test_noise_floor.py`, an expected failure.

**Since [epochs](../epochs.md).** No tables or regressions remain. Each release keeps its own share of one floor, so no reserved query is refused. `tests/site/test_noise_floor.py` measures the sum on a running site.
