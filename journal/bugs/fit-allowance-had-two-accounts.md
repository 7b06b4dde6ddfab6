# The coordinator's account of the allowance differed from the sites'

Found by independent tests, by models (`fits_of_two_studies_overbook_allowance.py`, `absent_site_loses_fit_allowance.py`, `fits_past_query_limit_are_charged.py`, `restore_refuses_paid_fit.py`, `fit_id_collision_blocks_refit.py`).

**Symptom.** Two studies were each admitted a fit at 70%, and one paid two rounds for nothing. A site that had missed a fit lost its price. Fits past a cohort's 1,000 queries were charged without a result. After a restore, a paid fit was refused. A fit without a withdrawn site was "already paid for" on a graph that could not show it.

**Cause.** `read_fit_budgets` estimated the spending from one study's fit records, and knew only rho and the floor share. A fit's id omitted the cohorts that decide where it applies.

**Fix.** `compute_fit_budget` applies the site's own limits (`privacy/fit_limits.py`) to its replicated ledger, plus the unpaid rest of every study's unfinished fits. It also counts queries, of which a model reserves 7, and what each fit id has paid.
A fit's id now covers its sources instead of its paying sites, so it is known before the allowance is checked, and paid rounds are not required again. A site that has left is no source.

**Cost.** A price reads the ledgers, which are cached by segment. A lost fit in which a site missed only some rounds has other later queries, which are not free.

**Test.** `tests/effects/test_fit_allowance.py`, `test_unfinished_fit_of_another_study_reserves_the_allowance`.

## Two studies on one allowance

The profile `shared_allowance` reports a fit that a site refuses as `over_budget`. With the existing limit on a year's charges, that covers both ways in which an admission can be wrong.
Under the faults of `mixed`, refreshes and wipes removed the graph's records within seconds, and one study got no fit. So the profile has only faults that keep the records.
One run ended before its cluster had recovered, with allowance left. The load now continues after the recovery, and a run without a refusal counts as incomplete.
A coordinator that counted only its own study's unfinished fits was reported in its first run, with 7 refused batches.
