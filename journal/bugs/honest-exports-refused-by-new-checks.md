# Three honest exports were refused by the new checks

**Found by** an independent test of the steward's tools, by a model. Release 0.4.0 accepted all three.

| Export | Cause | Fix and cost |
|---|---|---|
| Age at the start of smoking and years smoked, both 0 for non-smokers | Only a positive correlation counted as related | Its magnitude counts. A shared code of 0 passes in inversely related variables too |
| Three values above a declared reporting limit | The limit counted as a spike | That of [the hidden code](reporting-limit-hides-code.md) |
| Four variables derived from two blood pressures, without an identifier | They were taken for the stable attributes of one patient's visits | That check omits variables with `derived_from`, and so has fewer attributes to find |

**Tests.** The last two in `tests/ingest/test_ambiguous_exports.py`, and the last in `test_few_patients.py`.
