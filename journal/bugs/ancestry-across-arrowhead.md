# The ancestry rule missed an arrowhead

Known, as an expected failure. `A --> B <-> C --> D` left a circle at D on an edge with A. No claim was false.

**Cause.** The rule followed tails only from one end.

**Fix.** It follows them on both sides of an arrowhead. A near miss in `test_ancestry_rule` asserted the missing mark, and two real near misses replace it.

**Test.** `test_ancestry_rule_across_a_bidirected_edge`.
