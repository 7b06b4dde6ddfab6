# Copies of records passed in a study with a date

**Found by** an independent test, by a model.

**Symptom.** An export of 300,000 patients with a date, an age, 8 binary variables and 2 events was accepted although 60,000 of them had two equal rows. Release 0.11.0 refuses it. `--add` accepted such copies of earlier patients too.

**Cause.** The fix of a [false refusal](dates-make-patients-copies.md) put all dates and follow-up times in one half. The other half then rarely isolates a record, unless it has laboratory values.

**Fix.** A second criterion uses the earlier halves, which separate the dates, and measures how many copies their dependence gives by chance. Records that agree in all dates and times by chance
agree in only one half of the other variables at least as often as in both. So copies are evident if they outnumber such partial matches twice. A record counts only if at most 1% share its other variables.
It refuses nothing that 0.11.0 accepts. Cost: a study with dates counts 8 hashes for each record, instead of 3.

Measured on 1,200 random studies of 500 to 300,000 records, with an index date, and at random a discharge date, birth date, age, month, sex, 1 to 20 correlated conditions, laboratory panels and censored events. The limit of 1% was chosen on 240 of them.

| Refused | 0.11.0 | One half for all dates | Both criteria |
|---|---|---|---|
| Valid exports | 30 | 0 | 0 |
| Valid additions | 23 | 0 | 0 |
| Exports with a fifth copied | 974 | 540 | 767 |
| Additions of which half are copies | 984 | 547 | 822 |

With a limit of 10%, 2 of the 240 valid exports were refused: beside the dates they had a month, and otherwise only rare conditions.

**Open.** Of those exports with copies, 36% pass, against 19% in 0.11.0. One cause is censoring at the cut-off date, which gives partial matches and no isolated copies.
`test_copies_are_refused_if_most_times_follow_from_the_date` is an expected failure.

**Test.** `tests/ingest/test_copies_beside_dates.py`, and `tests/cases/clients/copies_pass_beside_date.py`.
