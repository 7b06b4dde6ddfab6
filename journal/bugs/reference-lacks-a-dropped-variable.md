# `reference --roster-from` failed after the dictionary drops a variable of the plan

**Found by** an independent test, by a model (`plan_histories.py --variant dropped_variable`).

**Symptom.** With the current `variables.csv` and every export, it exits with 2: "the sites' exports do not give plan round". `verify` passes. With the earlier `variables.csv` the reference equals the graph.

**Cause.** A plan now outlasts a dropped variable, but `open_exports` reads every export with the study's one dictionary. The plan's sources then lack that column.

**Fix.** Each cohort reads the candidate files with its own dictionary and variables (`ExportFile`). A file that one dictionary refuses is no match for that cohort, and the final error quotes the refusal.

**Cost.** A file is hashed once for each dictionary of its site's cohorts.

**Test.** `test_reference_reads_a_plan_source_with_a_dropped_variable` in `tests/simulation/test_reference_of_a_dropped_variable.py`.
