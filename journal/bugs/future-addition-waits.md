# An addition frozen under a future clock waited until that date

**Found by** an independent test of untried leads, by a model.

**Symptom.** Its records were to count a year later.

**Cause.** The schedule trusted `frozen_at`.

**Fix.** A time over a day ahead is replaced by the previous cohort's. A site plans again when its clock is set back.

**Test.** `tests/site/test_release_schedule.py`.
