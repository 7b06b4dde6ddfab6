# The form's stated cost was no upper bound

**Found by** an independent test of the web app, by a model.

**Symptoms.** The form said "at most rho 0.0558", a steward refreshed, and the search charged 0.124. "Lowest remaining rho" showed 0.147 while a site had 0.060.

**Causes.** The estimate was fetched only on input. The lowest site was chosen by its fraction.

**Fix.** The form fetches the estimate every 5 s and before it submits, and stops if the cost has risen. The lowest is chosen by amount. No estimate can bound
a snapshot that is frozen while the search runs, whose charge the steward sets; the summary says so.

**Cost.** One more request for each submission.

**Test.** `tests/web/test_stated_cost.py`.
