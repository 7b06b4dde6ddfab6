# Knowledge and variables were dropped without a warning

Found by an independent test of the file readers, by a model.

**Symptom.** A line that starts with `#drugs`, the first of two equal JSON keys, and the first of two `--variables` or `--knowledge` had no
effect.

**Cause.** Each parser kept the last value, or took any `#` for a comment.

**Fix.** Repeats are refused, and `#` starts a comment only before a space or a symbol. Cost: `#comment` is now an error.

**Test.** `tests/cli/test_dropped_settings.py`.
