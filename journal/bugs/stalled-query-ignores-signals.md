# A stalled PostgreSQL query ignored signals

**Found by** an independent test, by a model.

**Symptom.** `site check` and `site snapshot` ignored SIGTERM while the server sent nothing, and Ctrl-C too once rows had arrived. So `timeout` could not end a nightly job.

**Cause.** Python runs a handler only when the driver's call returns.

**Fix.** Those calls run under the signals' default actions, and the result has no name until it is complete. Calling the driver on another thread would close the connection while that thread uses it. Cost: `--save-export` copies the file once, and needs twice its space meanwhile.

**Test.** `test_signal_ends_a_stalled_query_and_leaves_no_file` in `tests/ingest/test_database_commands.py`, and `tests/cases/clients/stalled_query_ignores_signals.py`.
