# The manual contradicted itself about analysts' commands

**Found by** a review of the promises, by a model (contradictions 8, 9, 10, 15 and 17).

**Symptom.** Pages and help disagreed on the default depth, the graph of a stored-only search, how a pause ends, what a tail claims, and which commands take `--json` or paths.

**Cause.** The summaries were not updated with the code.

**Fix.** Each states what the code does. Reports and dossiers say "up to 200 variables" instead of "any size".

**Cost.** None.

**Test.** `tests/docs/test_examples.py` and `tests/web/test_report.py`, for the depth.

**The guarantees** (same review). The promises are unchanged.

| Contradiction | Settlement |
|---|---|
| 1 | P7 and the method's limits both say over half of the sites |
| 3 | P1's limits name `--no-evidence` |
| 6 | P8's limit, like the stewards' page, charges only a changed snapshot |
| 12 | Both pages tolerate one faulty disk of three, or two of five |
| 18 | The README no longer cites the 200 runs |
| 2, 5, 7, 11, 13, 14 | Open |
