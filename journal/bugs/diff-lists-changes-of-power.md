# `graph diff` was swamped by pairs without an edge in either graph

**Found by** an independent test, by a model.

**Symptom.** Between two draws of the noise in a small study, 555 of 726 changes were between `separated` and `never_observed`.

**Cause.** The [limit for tests without power](../tests-without-power.md) ranks those pairs by their noisy estimates, so each draw withholds others.

**Fix.** Those changes are in `power_changes`. The command and the web app count them, and `--json`, `--exit-code` and `verify` still cover each.

**Cost.** A script that wants them must read that field beside `changes`.

**Test.** `test_moves_between_separated_and_never_observed_are_listed_apart` in `tests/evidence/test_graph_diff.py`.
