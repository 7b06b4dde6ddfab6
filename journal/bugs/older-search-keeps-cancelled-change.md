# An older paused search kept a cancelled change of the official settings

Found by an independent check of clients' requests, by a model.

**Symptom.** A search with settings A was paused. A change to B was published, and a change back to A was cancelled. A stayed official, until the cancellation of an unrelated exploratory search restored B under that analyst's name.

**Cause.** Any unfinished official search with the changed settings kept the change, even one whose graph could never be the official one.

**Fix.** Only the last submitted official search that is unfinished or published keeps a change. Log entries of state format 4 replay as before. It has no cost.

**Test.** `test_older_unfinished_search_keeps_no_cancelled_change` in `tests/coordinator/test_search_commands.py`.

**A second case,** from a test of this fix: a schedule changed A to B, and a search's change back to A was cancelled before B had a graph. The graph of A kept that change.
A search from before a schedule's settings now keeps none: `test_cancelled_search_does_not_undo_the_change_of_a_schedule`.
A further test showed the same mistake where a second change decides whether the first has a graph. That is fixed too.
