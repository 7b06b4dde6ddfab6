# A departed site stayed in the baseline

**Found by** two independent tests, each by a model.

**Symptom.** A site missed one search and then withdrew. Every later graph continued from an order and separating sets that its answers had chosen.

**Cause.** Only the sites of the immediately previous graph were checked.

**Fix.** A publication records the sites of every graph that its baseline descends from, and a search starts anew if any has left. The same held for a site
that left during a search whose roster lacked it: the publication is now refused, and the search runs again without that baseline.
A graph names its baseline only by roster version. The first attempt continued from a clean graph whose roster also had a graph with the departed site's
baseline, which a reader cannot tell apart; now all graphs of that roster count. Graphs of earlier releases lack the record, but never become a baseline, because their test code version differs.

**Cost.** State format 4.

**Test.** `tests/coordinator/test_search_commands.py`.
