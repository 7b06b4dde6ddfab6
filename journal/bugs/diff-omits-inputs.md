# `graph diff` said that different inputs were the same

Found by independent tests of the clients and the app, and a review, by a model.

**Cause.** It compared the dictionary's variables but not its declarations, and ignored skipped tests, the baseline and the kind of search. It took another order of
`variables` for a change, and crashed on a site without cohorts.

**Fix.** It compares each of these. Different roster versions always give an entry.

**Tests.** `tests/evidence/test_graph_diff.py`.
