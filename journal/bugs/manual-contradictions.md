# The manual contradicted itself about analysts' commands

**Found by** a review of the promises, by a model.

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
| 2 | P9 stays, and its limit names the reversals as a known issue |
| 4 | Searches have no baseline. Only the skipped tests, which the graph lists, add to the settings and answers |
| 5 | One search costs at most 0.125, and all searches of a snapshot 0.2 |
| 7 | The help no longer calls `--add` free, and the stewards' page names the merge's cost |
| 11 | The help and the operators' page both require approval for new and changed variables only |
| 13 | The promise names a stalled successor as a second fault |
| 14 | The README names withheld answers, and the release that verifies |
| 16 | The help requires that every replica is stopped or lost |
