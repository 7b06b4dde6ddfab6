# A code passed if all real values came from `codes`

**Found by** an independent test of recent fixes, by a model. Release 0.4.0 has it too.

**Symptom.** Two scores were exported as texts, with -99 for non-responders. The export was accepted and gave a false `adjacent` edge.

**Cause.** The search dropped declared values outside the range of the undeclared ones, which left the code alone.

**Fix.** With at most 10 distinct undeclared values, a second search keeps all declared values. The first is unchanged, so no code that it finds is lost.
A frequent negative integer is also a code if three or more declared values are all the others and none is negative, unless -2, -1 and 0 all occur.

**Failed attempt.** Without that exception, a score from -3 to 3 with 0 to 3 declared was refused.

**Cost.** A partly declared scale that would be refused as plain numbers, such as -1 to 8, is now refused too, and needs `valid`.
A code that passes beside few plain numbers, such as 0 or 9 beside 1 to 5, still passes.

**Tests.** `test_code_is_refused_if_all_real_values_are_declared` and the next in `tests/ingest/test_ambiguous_exports.py`.
