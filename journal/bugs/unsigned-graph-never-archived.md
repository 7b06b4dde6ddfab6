# A graph of a site on release 0.3.0 could never be archived

Found by an independent test of the operator's tools, by a model.

**Symptom.** The replicas were upgraded some nights before a site. After the site's upgrade, `cluster archive` exited with 2 at every run, and told the operator to
wait for that upgrade. `verify --trusted-keys` of those graphs stayed at 7.

**Cause.** The leader copied an offer's cohort signatures only for the official roster. The archive waited for every signature, even of a cohort that its site no longer has.

**Fix.** The leader completes every roster. The archive waits only while the site is not revoked, and its offer signs either that cohort or none.
It first did not wait for a withdrawn site either. An independent test of that fix, by a model, let such a site return, and the archived graph could never be verified.

**Cost.** Such a bundle is archived with an unsigned cohort, so `verify --trusted-keys` gives 7, as for any graph of 0.3.0.

**Test.** `test_search_of_an_earlier_roster_gets_its_signatures_or_moves_without_them`.
