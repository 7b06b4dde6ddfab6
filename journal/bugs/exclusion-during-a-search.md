# A running search published a variable that its steward had excluded

**Found by** two independent reviews of the coordinator, each by a model, and then reproduced.

**Symptom.** After `site approve --exclude`, a search that needed no further answer from that site was published with the site's answers about that variable.
One that needed another answer dropped the site.

**Cause.** Before publication, only a withdrawal or a revocation was checked.

**Fix.** The search also applies the rule of stored-only searches: a site must still offer every variable of its stored answers. A refresh with the same variables changes nothing.

**Cost.** Such a search decides its tests again without the site, or pauses. The same happens if a site loses its approval during a search, as in a recovery, or repeats its snapshot after `set-dictionary` has removed a variable.
An independent test of this fix, by a model, reported the latter. It stays: the offer cannot show whether the steward has also excluded that variable.

**A remaining race,** from a later review by a model. An offer that was committed between that check and the graph was confirmed to the steward, and the graph still used the variable.
The leader now commits no offer of the roster's sites from the check until the graph is committed. That delays an offer by one commit, and changes no format.
A check in `PublishGraph` was rejected, since a site that keeps changing its offer could then prevent every publication.

**Test.** `test_site_that_restricts_its_approval_is_dropped_although_it_has_answered` and `test_exclusion_is_not_confirmed_between_the_last_check_and_the_publication`.
