# An empty export in a directory showed that the night had no patient

**Found by** a review of the code, by a model.

**Symptom.** A nightly job overwrote one part of a directory. Three nights with one patient each gave three additions, and three nights without any gave one.

**Cause.** An empty export counts as new if it was written again. The site read the time of the directory, which overwriting a part does not change. The test for an export from before a recovery had the same mistake.

**Fix.** Both take the latest time of the directory and its parts. Cost: none.

**Test.** `test_directory_whose_part_is_overwritten_is_a_new_export` in `tests/site/test_empty_additions.py`.
