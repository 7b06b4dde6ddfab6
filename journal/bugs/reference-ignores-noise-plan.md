# `reference` blamed the records if a site had another noise plan

**Found by** a review of the code, by a model.

**Symptom.** After `approve --search-rho 0.1`, `reference --roster-from` said that the records, dictionary, seed or release differed.

**Cause.** It gave every site the default plan, which is part of a cohort's id.

**Fix.** It takes each site's plan from the roster in `evidence.zip`. Its refusal names the approval as a cause. Cost: none.

**Not covered.** `--additions` still [needs the default approval](reference-ignores-additions.md), and says so.

**Test.** `test_graph_of_a_site_with_another_noise_plan_is_reproduced` in `tests/cli/test_reference.py`.
