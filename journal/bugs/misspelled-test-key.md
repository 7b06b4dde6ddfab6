# A misspelled field of a test key gave another test

**Found by** an independent test of the clients, by a model.

**Symptom.** A key with `conditioning_set` instead of `given` returned the unconditional test, with status 200.

**Cause and fix.** `TestKey` ignored unknown fields, and now refuses them. So does a dictionary, where a misspelling dropped a bound or a declaration. It costs nothing.

**Test.** `test_misspelled_field_of_a_test_key_is_refused`.
