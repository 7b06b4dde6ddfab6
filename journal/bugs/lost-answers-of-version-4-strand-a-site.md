# A site that lost its answers of version 4 left the searches and the fits

**Found by** an independent review of answer version 5, by a model, on real processes.

**How it showed.** A search of release 0.11.0 was cancelled after the summaries. After the upgrade, one site lost its disk and was recovered. Every search then excluded it with `site_error`, until its next export a year later, and `site status` said "Nothing needs to be done now". A site that had answered the whole plan was omitted from fits only.

**Cause.** A family query needs the cohort's marginals and moments. The site computed them again under version 5, and the ledger's commitments to those of version 4 refused the result.

**Fix.** After such a mismatch the site downloads the two bodies from the coordinator, checks them against the commitments, and computes the batch again. The request carries the commitment's salt, so a site's token alone reads no withheld answer.
A body of the current version is not used, because a recomputation that differs from it shows a faulty machine.

**Cost.** One new request, `POST /v1/site/paid-answer`, and one wasted pass after a lost disk. It does not help if the coordinator has lost the answers too, or if one exceeds the 23 MiB of a response. The service then leaves a marker file for the answer, and `site status` exits with 1 and asks for a changed export until the answer is reproduced. That also covers a faulty machine.

**Tests.** `tests/site/test_answer_versions.py`, `test_paid_answer_returns_only_to_its_site_and_only_with_its_salt`, and `tests/cases/operator/upgrade_strands_recovered_site.py`.
