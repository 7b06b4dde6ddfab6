# An edge counted as certain although a test that could separate it was not run

Found by an independent test of the search, by a model (`--max-depth`), and by a review of the quota code (skipped tests).

**Symptoms.** With `--max-depth 0`, the ends of a chain were `adjacent`; only a note mentioned the limit. A pair whose row-level test was skipped for lack of quota was `unresolved`,
but rule R4 and `pc` still derived tails from its edge.

**Cause.** Only a set that no site holds made an edge uncertain. Skipped tests changed the status after the search had ended.

**Fix.** An edge is uncertain, and so `unresolved`, if the possible members of its separator outnumber `max_depth`. Skipped tests now reach the search before the edges are oriented.
With exact tests, 300 random graphs at depths 0 to 3 have no false `adjacent` edge and no wrong mark.

**Cost.** A search with a low `--max-depth` has many more unresolved pairs. The default depth changes nothing.

**Attempts that failed.** Counting only the members that could explain the effect left 12 false edges in 150 graphs. Leaving out the members that are first reached through the other end left 4.

**Tests.** `tests/discovery/test_untested_sets.py`.
