# `reference` cannot reproduce a graph with additions (partly open)

Report: review 6. Found by an independent review of the code, by a model.

**Symptom.** Given the sites' exact records and the published graph, `reference --roster-from` exited with 0, wrote another graph, and
blamed the data or the seed.

**Cause.** Each cohort has its own noise and is its own stratum, but a study directory has one cohort for each site.

**Fix, in part.** With `--seed`, a roster that cannot be rebuilt is refused before the search, with the possible causes. Cost: a script that
ignored the warning now gets exit code 2.

**Open.** No command recomputes such a graph from records. The pooled file does not say which rows came on which night, and pools and
merges depend on the site's ledger, so the reference needs a new input that states the cohorts. That is not built. `verify` repeats the search from
the signed answers, and `checker/` compares graphs with additions against its own reference.

**Test.** `tests/cli/test_reference.py`. Its second test is an expected failure.
