# A repeated addition lacked a redefined variable in the next export

**Found by** an independent test, by a model (`repeated_addition_loses_variable.py`).

**Symptom.** A graph had 20,000 values of one variable, and 30,000 of the others.

**Cause.** An addition that only the waiting export lacked got the entry of the export in service, which hides the variables that the two dictionaries define differently.

**Fix.** The waiting export's entry hides nothing.

**Cost.** None.

**Test.** `tests/site/test_waiting_exports.py`.
