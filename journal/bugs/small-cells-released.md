# A cell of fewer than 10 records is released with noise

Known from a comparison of the manual with the requirement that no summary covers fewer than 10 records.

**Symptom.** In a table of 20,000 records, a cell of 3 was released as -45.

**Cause.** The count gate applies to a table's complete cases and to each level of its variables, not to cells. A histogram's bins never leave the site; only quantiles fitted to them do.

**A cell's gate cannot be exact.** Suppose that a cell of 9 records is never released. Under (epsilon, delta)-privacy, one of 9 + k is then released with probability at most
k exp(k epsilon) delta. A gate that passes 10 and stops 9 shows one patient with certainty. With a table's rho, the threshold must be about 8 deviations: 300 records or more.

**Attempts.** Both gates were built into the mechanism, and run on 12 random discrete networks of 10 and 20 variables at 3 sites (`testbed/accuracy_cases.py`, seeds 31 to 36).

| Gate | 20,000 records a site: false `adjacent`, missed, wrong marks | 300,000 |
|---|---|---|
| **Levels only** | 9, 9, 2 | 21, 1, 0 |
| Each cell: 86% to 93% of cells become 0 | 16, 11, 2 | 99, 10, 10 |
| The whole table, if any cell fails: 93% to 100% of tables | 17, 7, 2 | 78, 1, 0 |

Zeroed cells create dependence, and without tables the moments' false edges stay. Neither closes the gap: the moments give each cell of two binary
variables, with a deviation near 10, which is less than a table's 35. Both were rejected, since they trade false edges for no protection.

What protects such a cell is the noise, whose standard deviation is at least `min_record_count` in each answer, and [in all tables together](tables-average-noise.md).

**Test.** `test_cell_of_three_records_is_not_released` is expected to fail.

## Differences between releases

A review by a model noted that two releases of a pool, and two stated record counts, can differ by 3 records. Each is charged and noisy, but the difference has no gate. It stays open.

**Attempt.** An open pool was released again only once the waiting noisy counts passed the count gate. In the schedule alone, 5 records a night then waited 70 nights, and 10 waited 42, where 14 are promised.
The levels and pairs within the difference would still have had no gate. It was rejected.

**Test.** `test_two_releases_do_not_differ_by_three_records` in `tests/site/test_release_plan.py` is expected to fail.

**Since [epochs](../epochs.md).** A site answers no table, and an export's cohorts are disjoint and gated. A cell that follows from sums, and the difference of two exports, have the floor and no gate: see `tests/site/test_noise_floor.py`.
