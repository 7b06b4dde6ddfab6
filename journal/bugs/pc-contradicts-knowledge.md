# Marks from knowledge were contradicted or missing

Found by an independent test of the clients, by a model.

**Symptoms.** With `pc`, a knowledge file gave forbidden paths and directed cycles. With any algorithm, a pair that only the replicates listed lacked the arrowhead of its tiers.

**Cause.** `pc` turns an arrowhead into a tail. From knowledge, that tail rests on no fact, so a conflict had nothing to discard. A disputed pair has no edge in the oriented graph.

**Fix.** Edges on a path that the knowledge or an arrowhead rules out are oriented again without that rule, and listed as conflicts. The report adds the knowledge's arrowheads to disputed pairs.

**Tests.** `tests/discovery/test_knowledge_marks.py`.
