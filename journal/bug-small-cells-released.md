# A cell of fewer than 10 records is released with noise

Known bug K23, from a comparison of the manual with the requirement that no summary covers fewer than 10 records. It stays open.

**Symptom.** In a table of 20,000 records, a cell of 3 was released as -45.

**Cause.** The count gate applies to a table's complete cases and to each level of its variables, not to cells. The same holds for a histogram's bins.

**Options.** None was built: there was no time for an attempt, and each changes the answers, which costs every site a refresh.

| Option | Obstacle |
|---|---|
| Suppress a cell whose exact count is under 10 | The suppression shows without noise whether the cell has 9 or 10 records, which breaks the privacy accounting |
| Apply the noisy gate to each cell | Its threshold is hundreds of records, so rare combinations vanish and tests of rare outcomes are biased. The cell also still follows, with noise, from the margins and the other cells |
| Refuse a table with a cell under the noisy threshold | Sound, but it would refuse most conditional tests of rare conditions, and moments still imply the cells of two binary variables |

What protects such a cell is the noise, whose standard deviation is at least `min_record_count` in each answer.

**Test.** `test_cell_of_three_records_is_not_released` is expected to fail.
