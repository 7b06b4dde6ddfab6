# A site that rejoined under a proposed dictionary, or moved before its first answer, paused every search

**Found by** an independent test, by a model (`tests/cases/core/commands_under_proposed_dictionary.py --variant rejoin` and `unanswered`).

**Symptom.** The official graph lacked a site with a third of the records. That site then froze an export under the proposal, and the next search paused with 66.7% of the records. No command of its steward could end the pause.

**Cause.** [The rule for a joiner](joiner-pauses-earlier-dictionary.md) required that the site had never approved the dictionary in service, and was in no earlier official graph.

**Fix.** The quorum also omits a site whose exports fit only the proposal. The site must have been in no official graph since it joined, or since one listed it as withdrawn or revoked.
Omitting every site that the last official graph lacks was rejected, because each night could then lose a further fifth of the records.

**Cost.** As for a joiner, the site's records count only from the switch.

**Test.** `test_new_site_that_has_moved_before_its_first_answer_is_not_in_the_earlier_quorum` and `test_site_that_has_moved_leaves_the_earlier_quorum_only_if_it_rejoins`.
