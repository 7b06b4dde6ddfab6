# A fit's admission and its rounds used different sets of sites

Found by an independent test, by a model (`fit_lacks_two_of_six_sites.py`, `interrupted_fit_is_not_resumed.py`).

**Symptom.** With one of six sites withdrawn before a fit and another down, the fit finished with four. And a fit that failed when two of five sites withdrew did not continue when one returned: the same request needed 100% of the allowance, of which the fit had spent 6%.

**Cause.** The rounds permitted a further fifth of the admitted sites. A repeated request was planned on the present sites, so it had another id than the paid fit.

**Fix.** A plan stores how many sites its admission left out, and `max_absent_count` subtracts them. A request continues an interrupted fit of its model and share whenever that fit has its quorum.

**Cost.** A fit that lacks over a fifth of its sites in all now waits.

**Test.** `test_sites_that_admission_leaves_out_count_toward_the_fifth`, `test_interrupted_fit_continues_although_one_of_five_sites_stays_away`.
