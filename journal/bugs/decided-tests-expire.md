# Decided tests expired by default

**Found by** a comparison of the manual with the requirements, by a model.

**Symptom.** The tests of a cancelled or failed search, and of a roster that a search had replaced, were deleted after 30 days.

**Cause.** Retention kept only the final roster of a published graph.

**Fix.** Every roster of every search is kept, and packed when cold, until an admin archives or deletes the search.

**Cost.** Disk space for those tests and their answers.

**Test.** `test_retention_keeps_what_any_search_rests_on`.
