# Results replaced an analyst's own files

**Found by** an independent test, by a model.

**Symptom.** `graph download -o thesis` replaced an unrelated `report.html`, `graph.json` and `evidence.zip`, and deleted `verifier/requirements.txt`. The analyst had named none of them.

**Cause.** The names in an output directory were assumed to be earlier results.

**Fix.** `check_result_files` compares the first bytes of each with those that every release writes, before a download, `search submit`, `run`, `reference` or `demo` starts. Truncated and empty results are still replaced.
A file that `--output` names itself, as in `graph export` and `dossier`, is still overwritten. Nightly scripts rely on that, and a CSV file shows no author.

**Cost.** A result whose start is damaged must be deleted by hand.

**Test.** `tests/client/test_output_directory.py`.
