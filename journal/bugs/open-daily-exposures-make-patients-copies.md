# A valid export with daily exposures is refused as copies: open

**Found by** an independent test, by a model (`tests/cases/clients/daily_exposures_make_patients_copies.py`).

**Symptom.** Distinct patients with declared identifiers had an admission date in five years, that day's temperature, ozone and influenza rate, and two binary variables.
`site check` refused 2,000, 5,000 and 15,000 of them, since they "repeat another record in every variable". It accepted 50,000. Release 0.11.0 refuses the same exports.

**Cause.** The [check](../repeated-patients.md) needs independent halves. It groups only declared dates and follow-up times, so variables that a date determines are in both halves.

The table counts refusals among 500 random valid exports of 2,000 to 150,000 records. Each had a date, and at random such exposures, a birth date, an age, a length of stay, a month, a weekday and a few conditions.

| 0.11.0 | One half for all dates | With the [second criterion](copies-pass-beside-dates.md) |
|---|---|---|
| 70 | 8 | 15 |

All but one of the 15 had a daily or weekly exposure.

**Option, not tried.** Grouping with the dates every variable that is constant within each date.

**Test.** `test_distinct_patients_are_accepted_beside_exposures`, an expected failure.
