# `reference` deleted the bundle that it was given

**Found by** an independent test, by a model.

**Symptom.** `--roster-from results -o results` removed the run's only `evidence.zip`.

**Cause.** It clears its output directory without looking at its input.

**Fix.** That combination is refused.

**Test.** `tests/cli/test_reference_input.py`.
