# A site that joined while a dictionary was proposed paused every search

**Found by** an independent test, by a model (`tests/cases/core/previous_export_leaves_earlier_dictionary.py --variant joiner`).

**Symptom.** A site with a third of the records joined five others, which had not approved the proposal. The search paused with 66.7% of the records, and asked the new steward for an approval that they had given.

**Cause.** A steward approves only the newest dictionary. The site was `not_approved` under that in service, and still counted in its quorum.

**Fix.** `QuorumCheck` omits a site that has approved the proposal, has not approved the roster's dictionary, and is in no official graph. Serving the earlier dictionary without its approval was rejected, since that would change what a steward consents to.

**Cost.** The site's records count only from the switch. The graph names it as excluded.

**Test.** `test_site_that_joins_under_the_proposal_is_not_in_the_earlier_quorum`.
