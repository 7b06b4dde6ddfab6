# Cancelled official searches gave away a concealed statistic

Found by an independent test of the coordinator, by a model.

**Symptom.** Before the first official graph, an analyst started an official search with any `min_effect`, ran an exploratory one with the same, and cancelled the first. Twelve rounds bracketed a concealed effect to 0.0002.

**Cause.** A running official search set the permitted thresholds, and its cancellation freed the choice.

**Fix.** The first official search that got a roster with other than standard thresholds sets them, whatever becomes of it.
A second check before publication was rejected, since a cancelled search still shows its count of edges.

**The same mistake.** Searches that enrolled at the same moment all passed the check before any had a roster. The check and the roster's commit now hold one lock.

**Cost.** To choose again, an admin deletes the cancelled search. Searches that share a site commit their rosters in turn.

**Tests.** The first two in `tests/coordinator/test_first_official_graph.py`.
