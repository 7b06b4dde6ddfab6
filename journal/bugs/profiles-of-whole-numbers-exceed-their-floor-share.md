# The profiles of whole numbers exceed their share of the noise floor

**Found by** [a review](../privacy-review-of-answer-version-4.md), by a model.

**Symptom.** With an owner from 0 to 69, a cell of one value and one level gets 1.3 times the profiles' share, and about 8 times with eight equal owners.

**Cause.** `queries/profile/release.py` bounds a record's move between adjacent bins of one owner. Whole numbers can be two bins apart, and equal owners repeat the move.

**Fix.** In answer version 5, the bound allows a move between any two bins, in every owner that may be a copy. [The journal](../mask-floor.md#profiles) has its cost.

**Test.** `test_profiles_of_whole_numbers_keep_the_floor`.
