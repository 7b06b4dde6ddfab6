# A slow change of graph overrode Back

**Found by** an independent test of the web app, by a model.

**Symptom.** The page returned to the graph that was loading. Meanwhile the menu named one graph and Export saved another.

**Cause.** A navigation within the shown graph left the request pending, and the menu kept the new selection.

**Fix.** Any navigation cancels the request. The menu names the shown graph, and the label names the one that is loading.

**Cost.** Selecting a pair or a tab while a graph loads cancels the change.

**Test.** `tests/web/test_interaction.py`.
