# A running site ignored a new checkpoint, and overspent

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** Answers of rho 0.279 were released under a budget of 0.2.

**Cause.** The service read the path once, and `enrol` wrote an empty checkpoint, which was then trusted.

**Fix.** The service takes the path from `site.json` at each use. `enrol` writes the ledger's head, or an earlier checkpoint that is ahead of it. A
new checkpoint is trusted only after the site has compared its ledger with the replicas'.

**Cost.** A lock and two reads of `site.json` for each ledger entry.

**Test.** `tests/site/test_steward_decisions.py`.
