# Populations take the offer past its size limit (open)

**Found by** an independent test, by a model, as a variant of [an earlier bug](offer-too-large.md).

**Symptom.** A site had 2,000 variables, nearly all with names of 128 characters that take three bytes each. `site approve` accepted 24 populations, and warned only that the service had sent no offer.
The service then logged `message_rejected` every 2 s. After a further `site approve --no-evidence` the site was `not_approved`, so the restriction held, but the site was in no search. That happened in 2 of 2 runs, and not with short names.

**Cause.** Each `OfferedPopulation` repeats the definitions of all variables, and each of its cohorts repeats their names. That is about 1.5 MB for each population here, and `MAX_OFFER_BYTES` is 32 MiB.
By the same count, sealed additions reach the limit with shorter names or fewer populations, since each population has a cohort for each. That was not run.

**Fix.** None was tried. Listing the names once changes the offer's format. Refusing the approval would not cover later additions.

**Test.** `tests/site/test_offer_size.py`, an expected failure. `leads/populations_exceed_offer_limit.py` of `testbed/ported_cases.patch` shows it on real processes.
