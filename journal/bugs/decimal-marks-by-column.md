# An export whose columns had different decimal marks could not be read

**Found by** an independent test of the file readers, by a model, after a public report about REDCap.

**Symptom.** With three decimals, `41.250` beside `1,125` was refused under either `decimal_mark`.

**Cause.** The mark applied to the whole file. Either value can have a thousands separator, so no mark can be inferred.

**Fix.** A variable can have its own `decimal_mark`. Its column is left out when the file's mark is inferred.

**Test.** `test_each_variable_can_have_its_own_decimal_mark`.
