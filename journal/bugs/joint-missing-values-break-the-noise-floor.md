# Variables that are missing together, or a subgroup's variables, break the noise floor

**Found by** an independent test, by a model: `joint_missing_values_break_noise_floor.py`, also with `--subgroups`.

**Symptom.** 2,500 of 40,000 patients lack each of two questionnaires of 120 items. The mean product of their masks gives the 5 patients who lack both with a deviation of 6, and the floor is 10. The budget holds.

**Cause.** `queries/moment/copies.py` takes two masks as equal only if their noisy product has 6 deviations, which is about 4,000 records there. It does not read the dictionary's subgroups.

**Fix.** In answer version 5, masks count as equal until the released counts exclude it. [The journal](../mask-floor.md) has the argument and the cost.

**Test.** `test_records_that_lack_two_panels_keep_the_floor`, with and without declared subgroups, and `tests/queries/test_mask_groups.py`.
