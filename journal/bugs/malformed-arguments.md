# Malformed arguments gave internal errors

**Found by** an independent test, by a model, as a suspicion.

**Symptom.** A line break in `--variables` or `--exclude` exited with 1. `create-replica` with an id of 80 characters printed a traceback.

**Cause.** The errors of the CSV reader and of the certificate library were not caught.

**Fix.** Both are invalid input, with exit code 2.

**Cost.** None.

**Test.** `tests/client/test_graph_sources.py`.
