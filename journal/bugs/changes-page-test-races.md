# The test of the Changes page failed now and then

**Found by** a review, by a model, that repeated the new tests on overloaded cores.

**Symptoms.** `site approve` found no snapshot, or the page never showed the expected comparison.

**Cause.** The test did not wait for the site to freeze its snapshot, nor for the selected graph to load. Opening a tab cancels that request.

**Fix.** The test waits for both, and keeps its assertions. No cost.

**Test.** `tests/web/test_changes_page.py`.
