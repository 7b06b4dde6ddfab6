# Five patients in 10,000 rows passed the count gate

Known bug K22, reproduced by an independent test of the site and the steward's tools, by a model. It stays open in part.

**Symptom.** An export without identifiers held 5 patients in 10,000 differing rows. It was frozen, and the graph stated 9,970 records.
That test's export was not kept, so it is unknown whether the fix refuses that very file.

**Cause.** The [check for repeats](repeated-patients.md) finds only rows that are equal in every variable, and misses those if the patients share half of their variables.

**Fix.** `check_patient_count` groups the rows by each continuous variable that has 2 to 9 values, of at least 20 sampled rows each. It refuses an export without `patient_id` if
at least 4 variables, and most of those that vary, are constant within the groups. Unless all are, two of them must be continuous and differ in order, which a variable
and its monotone derivations do not.

**Cost.** One more sampling pass. Distinct patients are refused if most variables describe fewer than 10 wards or districts. Declaring `patient_id` lifts that.

**Still open.** Ten or more patients, patients whose continuous variables all vary, discrete variables alone, under 0.1% of copies, `--assume-disjoint` and `run`.
No rule on values can close this: if each visit is an independent draw, the table has the distribution of distinct patients. And 2,000 patients with stable attributes look
like 2,000 districts. Only an identifier tells them apart, and a steward who has none can declare a row number.

**Rejected, not built.** Refusing fewer than 10 distinct records would refuse every export of three binary variables.

**Tests.** `tests/site/data/test_few_patients.py`. `test_differing_rows_of_one_patient_are_refused` is expected to fail.
