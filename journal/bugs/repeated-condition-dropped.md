# A repeated `--where` or `--required-variables` kept only its last value

**Found by** an independent test, by a model.

**Symptom.** A population was defined for good by half of its conditions.

**Cause.** Both were missing from the options that may not repeat.

**Fix.** They are refused. Every other list option accumulates.

**Test.** `tests/cli/test_repeated_conditions.py`.
