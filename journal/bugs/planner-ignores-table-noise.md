# A search planned tables that were too noisy to decide anything

**Found by** a review of the [noise floor](tables-average-noise.md), by a model.

**Symptom.** Sites with a higher `--min-record-count` or `--search-rho` left more discrete pairs unresolved than their noise required.

**Cause.** Such a site scales the noise of its tables up. The search still derived their precision from the charged rho, up to 25 times too high in the runs below, and so chose tables with too many cells.

**Fix.** The search applies the site's factor. Answers do not change, nor does any graph under the default plan.

| 16 studies of 15 discrete variables at 3 sites, before and after | Unresolved | Falsely `separated` | False `adjacent` |
|---|---|---|---|
| `--min-record-count 20` | 107, 76 | 11, 10 | 2, 3 |
| `--min-record-count 50` | 118, 109 | 24, 22 | 3, 2 |
| `--search-rho 1` | 76, 54 | 13, 12 | 1, 0 |

**Cost.** The roster does not state the steward's plan, so after a merge the precision can be too high by the inverse of the merge's share of `search_rho`.

**Test.** `test_search_plans_its_tables_with_the_noise_that_they_have` in `tests/site/test_noise_floor.py`.
