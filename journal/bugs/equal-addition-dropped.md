# A new patient with an earlier addition's values was dropped

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** Without identifiers the command exited with 0 and added nothing. With them it refused.

**Cause.** Equal values were taken for a repeated command.

**Fix.** An equal addition is new if it has other identifiers or another path, and at most 100 records that the first cohort's frequencies give with
probability 1e-6 or more. A rewritten file without identifiers is refused as ambiguous. A repeat says that it added nothing.

**Cost.** Without identifiers, a small export that is repeated from another path is added again, on the steward's `--assume-disjoint`.

**Test.** `tests/site/test_cohort_identity.py`.
