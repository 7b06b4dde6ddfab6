# With `pc`, an edge with one mark was explained as undirected

Found by an independent test of the clients, by a model.

**Symptom.** `age o-> lab` was explained with "the direction is not determined", above "lab is not a cause of age".

**Cause.** The text assumed that PC gives both marks or neither, but a mark with too little support becomes a circle.

**Fix.** The text states the one mark. That has no cost.

**Test.** `test_pc_edge_with_one_mark_states_that_mark` in `tests/evidence/test_explanation.py`.
