# `study add` put a withdrawn site back into graphs

**Found by** an independent test, by a model.

**Symptom.** A steward withdrew from a study while the site was removed from it. After `study add`, the next official graph used the site's answers.

**Cause.** The cluster refuses a removed site's offers, and then trusted the stored one. Revocation had the same gap with several studies, because an offer of any study pins the key again.

**Fix.** Every readmission marks the site's offer in each affected study as unconfirmed, as a restore does. `study remove` also clears a baseline in which no site is left, as `revoke` does.

**Cost.** A readmitted site counts as withholding its evidence until it connects.

**Test.** `test_readmitted_site_confirms_its_offer_in_each_study` in `tests/coordinator/test_studies.py`.
