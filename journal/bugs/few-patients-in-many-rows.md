# Five patients in 10,000 rows passed the count gate

A known bug, reproduced by an independent test of the site and the steward's tools, by a model. It stays open in part.

**Symptom.** An export without identifiers held 5 patients in 10,000 differing rows. It was frozen, and the graph stated 9,970 records.
That test's export was not kept, so it is unknown whether the fix refuses that very file.

**Cause.** The [check for repeats](../repeated-patients.md) finds only rows that are equal in every variable, and misses those if the patients share half of their variables.

**Fix.** `check_patient_count` groups the rows by each continuous variable that has 2 to 9 values, of at least 20 sampled rows each. It refuses an export without `patient_id` if
at least 4 variables, and most of those that vary, are constant within the groups. Unless all are, two of them must be continuous and differ in order, which a variable
and its monotone derivations do not.

**Cost.** One more sampling pass. Distinct patients are refused if most variables describe fewer than 10 wards or districts. Declaring `patient_id` lifts that.

## Ten or more patients

`check_repeated_visits` groups the rows of the first block by a continuous variable, then adds up to two that are most nearly constant within the groups. It refuses the export if at least 3, and most, of the other
variables are constant within groups but unrelated between neighbouring ones. A derived variable changes little between neighbours. Variables with 90% of their rows at one value do not count.

| Export | Refused |
|---|---|
| NHANES and BRFSS: 19 sites, and 1,140 random subsets of their rows and of 4 to 12 columns | 0 |
| 52 simulated sites of 13 scenarios | 0 |
| 20 to 900 NHANES participants with 5 visits, in which 30% of the variables vary | 33 of 33 |
| The same with 50% or 70% | 1 of 66 |
| The same from BRFSS, whose values are coarse, with 30% | 6 of 24 |

**Failed attempt.** Counting the grouping variables towards the majority refused 18 of 33 NHANES exports at 50%, but also distinct patients with 5 attributes of their district among 13 variables.

**Cost.** Up to 2.1 s of CPU in those runs. Distinct patients are refused if most variables describe their district or day. Declaring `patient_id` lifts that.

**Still open.** Patients of whose variables half vary, or whose attributes are too coarse to tell them apart (5,000 with rounded age, height and weight passed); discrete variables alone, under 0.1% of copies, `--assume-disjoint` and `run`.
No rule on values can close this: if each visit is an independent draw, the table has the distribution of distinct patients. And patients with a few stable attributes look
like districts. Only an identifier tells them apart, and a steward who has none can declare a row number.

**Rejected, not built.** Refusing fewer than 10 distinct records would refuse every export of three binary variables.

**Tests.** `tests/ingest/test_few_patients.py`. The open case is in [ambiguous-exports.md](../ambiguous-exports.md).
